//! Writes deletion vectors as Delta has them: many in one file, which the log names by a UUID.

use lazyjoin_model::{DeletionVector, Url};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::deletion_vector::FRAME_BYTES;
use crate::output::{EncodedDeletes, FramedVector};

const FILE_VERSION: u8 = 1;
const NAME_PREFIX: &str = "deletion_vector_";

pub(crate) fn encode_vectors(vectors: Vec<FramedVector>) -> EncodedDeletes {
    let (mut bytes, mut offsets) = (vec![FILE_VERSION], Vec::new());
    for vector in vectors {
        offsets.push((vector.data_file, bytes.len() as u64));
        bytes.extend(vector.bytes);
    }
    EncodedDeletes { name: format!("{NAME_PREFIX}{}.bin", Uuid::new_v4()), bytes, offsets }
}

/// The `deletionVector` of an `add` action, for a vector in a file that [`encode_vectors`] has named.
pub(super) fn descriptor(vector: &DeletionVector, table: &Url) -> Value {
    let place = || {
        let (folder, name) = vector.file.url()?.relative_to(table)?.rsplit_once('/')?;
        let id = Uuid::parse_str(name.strip_prefix(NAME_PREFIX)?.strip_suffix(".bin")?).ok()?;
        Some(format!("{folder}{}", z85::encode(id.as_bytes())))
    };
    json!({
        "storageType": "u",
        "pathOrInlineDv": place().expect("the file is in the job's folder"),
        "offset": vector.offset,
        "sizeInBytes": vector.bytes - FRAME_BYTES,
        "cardinality": vector.rows,
    })
}
