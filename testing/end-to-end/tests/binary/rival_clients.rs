//! Rival clients get no result that matches no version of the inputs, and no false outcome. The clients and
//! the check are in `rival_clients.py`.
//!
//! `LAZYJOIN_SEED` is the first seed, and `LAZYJOIN_CASES` sets how many run.

use std::fs;
use std::process::Command;

use crate::harness::BINARY;
use crate::s3::Lake;

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

#[test]
fn rival_clients_get_true_results_and_true_outcomes() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, count): (u64, u64) = (number("LAZYJOIN_SEED", 0), number("LAZYJOIN_CASES", 2));
    let (Lake { s3, shell }, _cluster) = Lake::on_cluster();
    let name_interpreter = "import pathlib, sys; pathlib.Path('python').write_text(sys.executable)";
    s3.run_python(&shell.path(""), name_interpreter).unwrap();
    let output = Command::new(fs::read_to_string(shell.path("python")).unwrap())
        .arg(format!("{CRATE}/tests/binary/rival_clients.py"))
        .args((first..first + count).map(|seed| seed.to_string()))
        .current_dir(shell.path(""))
        .envs(s3.env().into_iter().chain(shell.env.clone()))
        .env("LAZYJOIN_BINARY", BINARY)
        .env("PYTHONPATH", format!("{CRATE}/../../python/src"))
        .output()
        .unwrap();
    println!("{}", String::from_utf8_lossy(&output.stdout));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
