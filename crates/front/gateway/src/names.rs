//! The names of the objects in a table's folder.
//!
//! | Name | Listed |
//! |---|---|
//! | `_delta_log/…` | only under that prefix, so that no glob takes the checkpoint for data |
//! | `part-NUMBER-DIGEST-INDEX.parquet` | only if the files by themselves are exactly the table |
//! | `delta-NUMBER-DIGEST-INDEX.parquet` | never; it is the same file, as the log names it |
//! | [`NOT_PLAIN`] | in place of the `part`s otherwise; reading it is an error |
//! | `deletion_vector_ID.bin` | never |

use lazyjoin_model::DELTA_LOG_FOLDER;
use lazyjoin_storage::vector_file;

pub const BUCKET: &str = "lazyjoin";
/// An empty listing could pass for a table with no rows.
pub(crate) const NOT_PLAIN: &str = "part-read-this-table-as-delta.parquet";

/// Tells one version's objects from those of any other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Tag {
    /// The version's number in the Delta log.
    pub number: u64,
    /// Of its list of files. A recovery can use a number again, or give a version other files.
    pub digest: u32,
}

/// How a reader has come to a file, which decides what it would get wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Form {
    Plain,
    Delta,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Name<'a> {
    /// With the number of the version that it belongs to, unless it stands for the latest.
    Log(&'a str, Option<u64>),
    /// With its position among the table's files.
    Data(Tag, usize, Form),
    /// The deletion vector of that file.
    Vector(Tag, usize),
    NotPlain,
}

/// No two versions have consecutive numbers, so no reader takes one for a change to the other.
pub(crate) fn number_of(sequence: u64) -> u64 {
    2 * sequence
}

pub(crate) fn sequence_of(number: u64) -> Option<u64> {
    number.is_multiple_of(2).then_some(number / 2)
}

impl Tag {
    /// They sort by `index`.
    pub fn data_name(self, index: usize, form: Form) -> String {
        let start = if form == Form::Plain { "part" } else { "delta" };
        format!("{start}-{}-{:08x}-{index:08}.parquet", self.number, self.digest)
    }

    pub fn vector_id(self, index: usize) -> u128 {
        u128::from(self.number) << 64 | u128::from(self.digest) << 32 | index as u128
    }
}

impl Name<'_> {
    pub fn parse(name: &str) -> Option<Name<'_>> {
        if let Some(file) = name.strip_prefix(DELTA_LOG_FOLDER).and_then(|it| it.strip_prefix('/'))
        {
            return Some(Name::Log(file, file.split('.').next()?.parse().ok()));
        }
        if let Some(id) = vector_file::id(name) {
            let tag = Tag { number: (id >> 64) as u64, digest: (id >> 32) as u32 };
            return Some(Name::Vector(tag, id as u32 as usize));
        }
        if name == NOT_PLAIN {
            return Some(Name::NotPlain);
        }
        let mut fields = name.strip_suffix(".parquet")?.split('-').skip(1);
        let number = fields.next()?.parse().ok()?;
        let tag = Tag { number, digest: u32::from_str_radix(fields.next()?, 16).ok()? };
        let index = fields.next()?.parse().ok()?;
        let form =
            [Form::Plain, Form::Delta].into_iter().find(|&it| tag.data_name(index, it) == name)?;
        Some(Name::Data(tag, index, form))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_gives_back_its_version_and_its_file() {
        let tag = Tag { number: u64::MAX - 1, digest: 0xf000_000a };
        for form in [Form::Plain, Form::Delta] {
            assert_eq!(
                Name::parse(&tag.data_name(70_000, form)),
                Some(Name::Data(tag, 70_000, form))
            );
        }
        let vector = vector_file::name(tag.vector_id(70_000));
        assert_eq!(Name::parse(&vector), Some(Name::Vector(tag, 70_000)));
        for other in ["", "part-2-0000000a-1.parquet", "../part-2-0000000a-00000001.parquet"] {
            assert_eq!(Name::parse(other), None);
        }
    }
}
