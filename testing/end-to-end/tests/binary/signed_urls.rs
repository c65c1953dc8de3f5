//! A secret in a URL is refused, and reaches no message, log or record.

use std::fs;

use crate::harness::cluster_with_tables;

#[test]
fn a_signature_in_a_url_is_never_repeated() {
    let (cluster, shell) = cluster_with_tables(2);
    // Workers share no folder, so they would send no request even if they got this URL.
    let url = "file:///lake/t?sv=1&sig=HUSH";
    let schema = r#"{"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": true, "metadata": {}}]}"#;
    let files = format!(r#"[{{"url": "{url}", "bytes": 100}}]"#);
    let list = format!(r#"{{"location": "file:///lake", "schema": {schema}, "files": {files}}}"#);
    fs::write(shell.path("list.json"), list).unwrap();
    for line in [
        format!("attach t {url}"),
        format!("join scans {url} --on id --into out"),
        format!("join scans parcels --on id --into={url}"),
        format!("export scans {url}"),
        format!("sql `FROM t` --table t={url} --into out"),
        format!("sql `FROM '{url}'` --into out"),
        "sql `FROM 'https://127.0.0.1/t?sig=HUSH'` --into out".into(),
        format!("sql `FROM scans -- was {url}` --into out"),
        format!("sql `FROM read_parquet(['{url}'])` --into out"),
        "attach t https://HUSH@127.0.0.1/t".into(),
        "attach t https://127.0.0.1/t?sig=HUSH".into(),
        "join scans list:list.json --on id --into out".into(),
    ] {
        let error = shell.fails(&line, 2, &["no credentials"]);
        assert!(!error.to_string().contains("HUSH"), "{error}");
    }
    assert!(!shell.spawn(&format!("tables {url}")).exits(2).stderr.contains("HUSH"));
    let logs = String::from_iter(cluster.nodes().map(|node| cluster.log(node)));
    assert!(!(logs + &shell.json("jobs").to_string()).contains("HUSH"));
}
