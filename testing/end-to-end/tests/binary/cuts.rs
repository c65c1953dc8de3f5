//! A host has the segments of a result made again, each with the same rows.

use std::collections::BTreeMap;

use arrow_cast::display::array_value_to_string;
use arrow_ipc::reader::StreamReader;
use lazyjoin_testbed::Node;

use crate::harness::{Shell, cluster};
use crate::samples::{self, numbers};

/// The rows of each segment, as text.
fn segments(shell: &Shell, table: &str) -> Vec<Vec<String>> {
    let listed = shell.json(&format!("segments {table}"))["segments"].as_array().unwrap().clone();
    let cat =
        shell.command(&format!("cat {table} --segments 0-{}", listed.len() - 1)).output().unwrap();
    assert!(cat.status.success(), "{cat:?}");
    let mut rows = Vec::new();
    for batch in StreamReader::try_new(&cat.stdout[..], None).unwrap().map(Result::unwrap) {
        let text = |row| {
            batch
                .columns()
                .iter()
                .map(|it| array_value_to_string(it, row).unwrap() + "|")
                .collect::<String>()
        };
        rows.extend((0..batch.num_rows()).map(text));
    }
    let mut rows = rows.into_iter();
    listed
        .iter()
        .map(|it| rows.by_ref().take(it["rows"].as_u64().unwrap() as usize).collect())
        .collect()
}

fn by_origin(
    origins: impl IntoIterator<Item = u64>,
    segments: Vec<Vec<String>>,
) -> BTreeMap<u64, Vec<String>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    origins
        .into_iter()
        .zip(segments)
        .for_each(|(origin, rows)| groups.entry(origin).or_default().extend(rows));
    groups.values_mut().for_each(|rows| rows.sort());
    groups
}

#[test]
fn a_join_that_is_cut_like_another_on_other_workers_has_the_rows_of_each_of_its_segments() {
    let (cluster, shell) = cluster(5);
    for file in 0..6 {
        let rows = file * 20_000..(file + 1) * 20_000i64;
        // Half of the rows have one key.
        let ids = numbers(rows.clone().map(|row| 300 + row % 2 * (row % 3000)));
        let noise =
            numbers(rows.map(|row| {
                row.wrapping_mul(0x2545_f491_4f6c_dd1d).rotate_left(29).wrapping_mul(row)
            }));
        samples::write(
            &shell.path(&format!("big/{file}.parquet")),
            [("id", ids), ("noise", noise)],
        );
    }
    shell.ok("load big big --stall-timeout 10m");
    shell.load_samples();
    let join = |how, into| {
        format!("join big parcels --on id --how {how} --into {how}{into} --stall-timeout 10m")
    };
    let kinds = ["inner", "full"];
    kinds.iter().for_each(|how| drop(shell.ok(&format!("{} --keep-cuts", join(*how, "")))));
    cluster.kill(Node::Worker(0));
    for how in kinds {
        let version = shell.json(&format!("segments {how}"))["version"].clone();
        let like = format!("--cut-like {}", version.as_str().unwrap());
        let again = shell.json(&format!("{} {like} --placement even", join(how, "_again")));
        let origins = again["origins"].as_array().unwrap().iter().map(|it| it.as_u64().unwrap());
        let first = by_origin(0.., segments(&shell, how));
        assert!(first.len() > 1);
        assert!(first == by_origin(origins, segments(&shell, &format!("{how}_again"))));

        for other in [join("left", ""), join(how, "_other").replace("big", "scans")] {
            shell.fails(&format!("{other} {like}"), 2, &["the same join of the same files"]);
        }
    }
}
