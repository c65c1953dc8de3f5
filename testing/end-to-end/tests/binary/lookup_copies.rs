//! A lookup reads whichever copy of its files is sound.

use std::fs;

use crate::harness::cluster;

#[test]
fn a_lookup_fetches_the_files_whose_own_copies_have_changed() {
    let (cluster, shell) = cluster(2);
    let inputs = [0, 1].map(|it| cluster.input_dir(it));
    let write = |worker: usize, table: &str, file: usize, query: &str| {
        let folder = inputs[worker].join(table);
        fs::create_dir_all(&folder).unwrap();
        shell.sql(&format!(
            "COPY ({query}) TO '{}/{file}.parquet' (COMPRESSION uncompressed)",
            folder.display()
        ));
    };
    let half = |file, z| format!("SELECT i + 500 * {file} AS k, {z} AS z FROM range(500) t(i)");
    for worker in 0..2 {
        write(worker, "a", 0, "SELECT i AS k, i AS v FROM range(200000) t(i)");
        write(worker, "b", 0, "SELECT i AS k, i AS w FROM range(200000) t(i)");
        (0..2).for_each(|file| write(worker, "d", file, &half(file, 1)));
    }
    for table in ["a", "b", "d"] {
        shell.ok(&format!("attach {table} {table}"));
    }
    (0..2).for_each(|it| write(it, "d", it, &half(it, 2)));
    fs::write(
        shell.path("q.sql"),
        "SELECT a.k, z FROM a JOIN b USING (k) LEFT JOIN d ON (v + w) % 1000 = d.k",
    )
    .unwrap();
    shell.ok("sql --file q.sql --into out --stall-timeout 60s");
    shell.ok("export out read");
    shell.check_sql("read", "SELECT i AS k, 1 AS z FROM range(200000) t(i)");

    write(1, "d", 0, &half(0, 2));
    shell.fails("sql --file q.sql --into none --stall-timeout 60s", 2, &["d/0.parquet", "changed"]);
}
