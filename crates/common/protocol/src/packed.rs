//! Compression of the long parts of messages, such as text that its recipient need never hold whole.

use std::io::{self, Read};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Compressed text. Clones share their bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedText(Bytes);

impl PackedText {
    /// A piece of a longer text may begin or end within a character.
    pub fn new(text: impl AsRef<[u8]>) -> PackedText {
        PackedText(compress(text.as_ref()))
    }

    pub fn reader(&self) -> io::Result<impl Read> {
        zstd::Decoder::with_buffer(&self.0[..])
    }

    /// It is `None` if the text is damaged, or longer than that.
    pub fn unpack(&self, bytes_max: usize) -> Option<Vec<u8>> {
        decompress(&self.0, bytes_max as u64)
    }
}

pub(crate) fn compress(plain: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&zstd::bulk::compress(plain, 1).expect("any bytes can be compressed"))
}

pub(crate) fn decompress(packed: &[u8], bytes_max: u64) -> Option<Vec<u8>> {
    let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    zstd::bulk::decompress(packed, bytes.min(bytes_max) as usize).ok()
}
