//! The suites that are not written in Rust. As tests, they take their turns in the same queue as all others.

use std::process::Command;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn script(line: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", line]).current_dir(ROOT);
    command.env("LAZYJOIN_BINARY", env!("CARGO_BIN_EXE_lazyjoin"));
    command
}

#[track_caller]
fn passes(line: &str) {
    assert!(script(line).status().unwrap().success(), "`{line}` failed");
}

#[test]
fn the_python_package() {
    passes("python/test");
}

#[test]
fn the_example_alerts() {
    passes("deploy/prometheus/test");
}

#[test]
fn the_digests_of_the_fleet() {
    lazyjoin_testbed::install_shared_packages().unwrap();
    passes(r#""${LAZYJOIN_TESTBED_VENV:-.venv}/bin/python" testing/fleet/test_digest.py"#);
}

#[test]
fn the_summary_of_failures() {
    passes("python3 testing/test_failures.py");
}

/// A test for each file of the Spark plugin's tests, on each version of Spark.
macro_rules! spark {
    ($($module:ident $version:literal: $($file:ident)*;)*) => {
        $(mod $module {
            $(#[test]
            fn $file() {
                super::passes(concat!("spark/test ", $version, " ", stringify!($file)));
            })*
        })*

        #[test]
        fn no_file_of_the_plugins_tests_is_left_out() {
            let listed = script("spark/test --list").output().unwrap().stdout;
            let here = concat!($($($version, "/", stringify!($file), "\n",)*)*);
            assert_eq!(String::from_utf8(listed).unwrap(), here);
        }
    };
}

spark! {
    spark_4_1 "4.1.4": executors random_pipelines joins delta iceberg random_queries suites
        parquet_writes results reads fallback package;
    spark_4_3 "4.3.0": joins parquet_writes results fallback;
}
