//! How much memory this process has now. Only Linux says.

/// The pages that are mapped in memory, which include the program's code.
pub fn resident_bytes() -> Option<u64> {
    status_bytes("VmRSS:")
}

/// What `--memory` bounds: the resident pages that are not mapped from a file or shared.
pub fn private_bytes() -> Option<u64> {
    status_bytes("RssAnon:")
}

fn status_bytes(label: &str) -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(kib.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
}
