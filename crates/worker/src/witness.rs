//! The newest [`Mark`] that this worker has witnessed.

use std::sync::{Arc, Mutex};

use lazyjoin_model::{ClusterId, Mark};
use lazyjoin_protocol::Fault;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Disk, write_fault};
use crate::pool::lock;

const FILE_NAME: &str = "mark";

pub struct Witness {
    disk: Arc<Disk>,
    newest: Mutex<Option<Mark>>,
    /// Held across the write, unlike `newest`, so that an older mark never lands after a newer.
    writing: Mutex<()>,
}

impl Witness {
    /// A damaged mark counts as none, just as a wiped one does.
    pub fn load(disk: Arc<Disk>) -> Witness {
        let text = std::fs::read_to_string(disk.data.join(FILE_NAME)).ok();
        let newest = Mutex::new(text.as_deref().and_then(decode));
        Witness { disk, newest, writing: Mutex::default() }
    }

    pub fn newest(&self) -> Option<Mark> {
        *lock(&self.newest)
    }

    /// Writes even if nothing is new, since the disk may have been wiped. Blocks.
    pub fn sync(&self, mark: Mark) -> Result<(), Fault> {
        let _writing = lock(&self.writing);
        let newest = self.newest().unwrap_or(mark);
        if newest.cluster != mark.cluster {
            return Err(Fault::Forbidden);
        }
        let newest = newest.max(mark);
        let path = self.disk.data.join(FILE_NAME);
        self.disk.replace(&path, encode(newest).as_bytes()).map_err(write_fault)?;
        *lock(&self.newest) = Some(newest);
        Ok(())
    }
}

fn encode(Mark { cluster, term, index }: Mark) -> String {
    let fields = format!("{cluster} {term:x} {index:x}");
    format!("{fields} {:016x}\n", xxh3_64(fields.as_bytes()))
}

fn decode(text: &str) -> Option<Mark> {
    let mut fields = text.split(' ').map(|field| u64::from_str_radix(field, 16).ok());
    let mark =
        Mark { cluster: ClusterId(fields.next()??), term: fields.next()??, index: fields.next()?? };
    (encode(mark) == text).then_some(mark)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_voids_a_mark() {
        let mark = Mark { cluster: ClusterId(0xfeed), term: 7, index: 1234 };
        let text = encode(mark);
        assert_eq!(decode(&text), Some(mark));
        for bit in 0..text.len() * 8 {
            let mut bytes = text.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&String::from_utf8_lossy(&bytes)), None);
        }
    }
}
