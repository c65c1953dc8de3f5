//! The encoding of the commands and snapshots in a coordinator's `--data`.
//!
//! ```text
//! 80 00 | format | zstd( MessagePack, with the name of every field and variant )
//! ```
//!
//! Names let a type gain a field or a variant without a new format, and compression takes back the
//! room that they cost. A value is read whole or not at all: an unknown name is refused, since a
//! later release must have written it. `docs/development/formats.md` says how to change a stored type.
//!
//! This crate depends on no other of lazyjoin's, so that no change to those can alter how an earlier
//! format is read.

mod format_3;
pub mod format_4;
pub mod migration;

use std::io::{self, BufReader, BufWriter};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The format of a coordinator's folder. Adding a field or a variant does not raise it.
pub const FORMAT: u8 = 5;
/// Earlier formats begin with a postcard integer, and postcard writes zero in one byte, never in these two.
const MAGIC: [u8; 2] = [0x80, 0x00];
const COMPRESSION_LEVEL: i32 = 1;

/// Why stored bytes cannot be used. They have passed a checksum, so none of these means damage.
#[derive(Debug, thiserror::Error)]
pub enum StoredError {
    #[error("it was written by a later release ({0}); run that release")]
    Later(String),
    #[error("it is in an earlier format, but its folder's stamp does not say which")]
    Unstamped,
    #[error("it is not in format {format}, as its folder's stamp says ({cause})")]
    Misstamped { format: u8, cause: postcard::Error },
}

impl From<StoredError> for io::Error {
    /// Not `InvalidData`, which a coordinator takes for a damaged store, and sets aside.
    fn from(error: StoredError) -> io::Error {
        io::Error::other(error)
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let attempt = || -> io::Result<_> {
        let header = [&MAGIC[..], &[FORMAT]].concat();
        let mut writer = BufWriter::new(zstd::Encoder::new(header, COMPRESSION_LEVEL)?);
        rmp_serde::encode::write_named(&mut writer, value).map_err(io::Error::other)?;
        writer.into_inner()?.finish()
    };
    attempt().expect("plain data can be written to memory")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoredError> {
    let body = match bytes.strip_prefix(&MAGIC) {
        Some([FORMAT, body @ ..]) => body,
        Some([format, ..]) => return Err(StoredError::Later(format!("format {format}"))),
        _ => return Err(StoredError::Unstamped),
    };
    let reader = zstd::Decoder::with_buffer(body).expect("it has no dictionary to load");
    decode_whole(&mut rmp_serde::Deserializer::new(BufReader::new(reader)))
}

/// Reads a value of any self-describing encoding, unless it has a name that `T` lacks. The keys of
/// maps must be text or numbers, so any other map is stored as a list of pairs.
pub fn decode_whole<'de, T: serde::Deserialize<'de>>(
    deserializer: impl serde::Deserializer<'de>,
) -> Result<T, StoredError> {
    let mut unknown = None;
    let value = serde_ignored::deserialize(deserializer, |path| {
        unknown.get_or_insert_with(|| format!("unknown field `{path}`"));
    });
    match unknown {
        Some(field) => Err(StoredError::Later(field)),
        None => value.map_err(|error| StoredError::Later(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Today {
        Run { name: String },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Tomorrow {
        Pause,
        Run {
            #[serde(default)]
            priority: u8,
            name: String,
        },
    }

    #[test]
    fn a_type_can_gain_a_field_and_a_variant() {
        let read = decode::<Tomorrow>(&encode(&Today::Run { name: "a".into() }));
        assert_eq!(read.unwrap(), Tomorrow::Run { priority: 0, name: "a".into() });
    }

    #[test]
    fn what_a_later_release_wrote_is_refused_and_named() {
        let mut next_format = encode(&Today::Run { name: "a".into() });
        next_format[MAGIC.len()] += 1;
        for (bytes, name) in [
            (encode(&Tomorrow::Run { priority: 1, name: "a".into() }), "priority"),
            (encode(&Tomorrow::Pause), "Pause"),
            (next_format, "format 6"),
        ] {
            let error = decode::<Today>(&bytes).unwrap_err();
            assert!(matches!(&error, StoredError::Later(why) if why.contains(name)), "{error}");
        }
    }
}
