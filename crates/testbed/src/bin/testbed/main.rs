//! The development tool that makes data and runs nights.

mod tpch;

use std::path::PathBuf;

use bytesize::ByteSize;
use clap::Parser;
use lazyjoin_testbed::data::{Keys, Nightly};

/// Generated data, shaped links and bad nights for lazyjoin.
#[derive(Parser)]
#[command(name = "testbed")]
enum Command {
    /// Write two tables of Parquet files under DIR.
    Generate {
        dir: PathBuf,
        /// Parquet bytes of both tables together, such as 5GB.
        #[arg(long, default_value = "256MB")]
        bytes: ByteSize,
        /// Files in both tables together.
        #[arg(long, default_value_t = 16)]
        files: usize,
        #[arg(long, default_value = "zipf")]
        keys: Keys,
        /// Make TPC-H lineitem and orders in place of scans and parcels.
        #[arg(long, conflicts_with = "keys")]
        tpch: bool,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
}

fn main() -> anyhow::Result<()> {
    let Command::Generate { dir, bytes, files, keys, tpch, seed } = Command::parse();
    let dataset = match tpch {
        true => tpch::generate(&dir, bytes.0, files)?,
        false => Nightly { bytes: bytes.0, files, keys, seed }.generate(&dir)?,
    };
    for table in dataset.tables() {
        let (rows, bytes) = (table.rows(), table.bytes());
        let per_row = bytes as f64 / rows as f64;
        println!(
            "{}: {} files, {rows} rows, {bytes} bytes, {per_row:.1} a row",
            table.dir.display(),
            table.files.len()
        );
    }
    Ok(())
}
