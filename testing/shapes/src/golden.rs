//! Files of golden bytes, which stand for what is on users' disks. Lines are only ever added.
//!
//! A line has the members that no line before it had, and then a sample's bytes in hexadecimal.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::samples;

const ADD: &str = "LAZYJOIN_ADD_GOLDEN";

/// Fails if `check` refuses the bytes of a line, or if some member of `T` is on no line. With
/// `LAZYJOIN_ADD_GOLDEN` set, it adds the missing lines instead.
pub fn check_golden<T: DeserializeOwned>(
    file: impl AsRef<Path>,
    encode: impl Fn(&T) -> Vec<u8>,
    check: impl Fn(&[u8]) -> Result<(), String>,
) {
    let mut text = fs::read_to_string(&file).unwrap();
    let mut covered = BTreeSet::new();
    for (number, line) in (1..).zip(text.lines()) {
        let (members, bytes) = line.rsplit_once(' ').unwrap();
        if let Err(why) = check(&hex::decode(bytes).unwrap()) {
            panic!("golden line {number} is misread (see docs/development/formats.md): {why}");
        }
        covered.extend(members.split(' ').map(String::from));
    }
    let mut missing = Vec::new();
    // The later samples go deeper, and have many of the earlier ones' members on the way.
    for mut sample in samples::<T>().into_iter().rev() {
        sample.members.retain(|member| covered.insert(member.clone()));
        if !sample.members.is_empty() {
            let bytes = encode(&sample.value);
            check(&bytes).expect("what is written today can be read");
            text += &format!("{} {}\n", sample.members.join(" "), hex::encode(bytes));
            missing.extend(sample.members);
        }
    }
    if !missing.is_empty() {
        let may_add = std::env::var_os(ADD).is_some();
        assert!(may_add, "{missing:?} have no golden bytes; run this test with {ADD}=1");
        fs::write(file, text).unwrap();
    }
}
