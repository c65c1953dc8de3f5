//! Long text that its recipient need never hold whole.

use std::io::{self, Read};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Compressed text. Clones share their bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedText(Bytes);

impl PackedText {
    /// A piece of a longer text may begin or end within a character.
    pub fn new(text: impl AsRef<[u8]>) -> PackedText {
        let packed = zstd::bulk::compress(text.as_ref(), 1).expect("any bytes can be compressed");
        PackedText(Bytes::copy_from_slice(&packed))
    }

    pub fn reader(&self) -> io::Result<impl Read> {
        zstd::Decoder::with_buffer(&self.0[..])
    }
}
