//! Lays the attached tables out under the workers' `--input`, two copies of each file.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index;

use super::scale::Scale;
use super::stage::Stage;

/// The first file of every table is on the first two holders.
const HOLDERS: [[usize; 2]; 6] = [[0, 1], [2, 3], [0, 2], [1, 3], [0, 3], [1, 2]];
/// What writers leave among a table's files. Each is true Parquet here, so taking one would double some rows.
const LITTER: [&str; 5] =
    ["_temporary/0/#.parquet", ".#.parquet", "#.parquet.tmp", "#._COPYING_", "more/#.inprogress"];
/// How writers name a table's files.
const NAMES: [&str; 4] = ["#.parquet", "00000#_0", "more/#.parq", "more/#.snappy.parquet"];

impl Stage<'_> {
    pub fn scatter_input(&self) -> Result<()> {
        let mut random = StdRng::seed_from_u64(0);
        for pair in self.pairs().filter(|pair| pair.attached) {
            for (table, name) in pair.data.tables().into_iter().zip(&pair.names) {
                for (number, file) in table.files.iter().enumerate() {
                    let holders = if self.scale == Scale::Crowd {
                        index::sample(&mut random, self.scale.input_holders(), 2).into_vec()
                    } else {
                        HOLDERS[number % HOLDERS.len()].into()
                    };
                    let source = table.dir.join(&file.name);
                    for holder in holders {
                        let dir = self.cluster.input_dir(holder).join(name);
                        if self.is_varied {
                            place_among_litter(&source, &dir, number)?;
                        } else {
                            link(&source, &dir.join(&file.name))?;
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

fn place_among_litter(source: &Path, dir: &Path, number: usize) -> Result<()> {
    for patterns in [&NAMES[..], &LITTER] {
        let name = patterns[number % patterns.len()].replace('#', &number.to_string());
        link(source, &dir.join(name))?;
    }
    Ok(fs::write(dir.join("README"), "Not Parquet, and so left out.")?)
}

fn link(source: &Path, copy: &Path) -> Result<()> {
    fs::create_dir_all(copy.parent().expect("inside the input"))?;
    Ok(fs::hard_link(source, copy)?)
}
