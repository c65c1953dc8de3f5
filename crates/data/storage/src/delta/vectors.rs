//! Writes deletion vectors as Delta has them: many in one file, which the log names by a UUID.

use lazyjoin_model::{DeletionVector, Url};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::deletion_vector::FRAME_BYTES;
use crate::output::{EncodedDeletes, FramedVector};

/// The names and the first bytes of the files that hold vectors.
pub mod vector_file {
    use uuid::Uuid;

    /// What precedes the vectors.
    pub const HEADER: [u8; 1] = [1];
    const NAME_PREFIX: &str = "deletion_vector_";

    pub fn name(id: u128) -> String {
        format!("{NAME_PREFIX}{}.bin", Uuid::from_u128(id))
    }

    pub fn id(name: &str) -> Option<u128> {
        let id = name.strip_prefix(NAME_PREFIX)?.strip_suffix(".bin")?;
        Some(Uuid::parse_str(id).ok()?.as_u128())
    }
}

pub(crate) fn encode_vectors(vectors: Vec<FramedVector>) -> EncodedDeletes {
    let (mut bytes, mut offsets) = (vector_file::HEADER.to_vec(), Vec::new());
    for vector in vectors {
        offsets.push((vector.data_file, bytes.len() as u64));
        bytes.extend(vector.bytes);
    }
    EncodedDeletes { name: vector_file::name(Uuid::new_v4().as_u128()), bytes, offsets }
}

/// The `deletionVector` of an `add` action, for a vector in a file that [`encode_vectors`] has named.
pub(super) fn descriptor(vector: &DeletionVector, table: &Url) -> Value {
    let place = || {
        let (folder, name) = vector.file.url()?.relative_to(table)?.rsplit_once('/')?;
        Some((folder, vector_file::id(name)?))
    };
    let (folder, id) = place().expect("the file is in the job's folder");
    descriptor_at(vector, folder, id, vector.offset)
}

/// The same for a copy of the vector at `offset` in the file that has this folder and id.
pub(super) fn descriptor_at(vector: &DeletionVector, folder: &str, id: u128, offset: u64) -> Value {
    json!({
        "storageType": "u",
        "pathOrInlineDv": format!("{folder}{}", z85::encode(id.to_be_bytes())),
        "offset": offset,
        "sizeInBytes": vector.bytes - FRAME_BYTES,
        "cardinality": vector.rows,
    })
}
