//! The nightly data, extended by DuckDB to the five tables that the nightly statements read.

use std::fs;
use std::path::Path;

use anyhow::Result;
use lazyjoin_testbed::Checker;
use lazyjoin_testbed::data::{Dataset, Table, TableFile};
use rayon::prelude::*;

/// `$file` is a file of the nightly table, and `$day` spreads those over 30 days. One tracking number in
/// twenty is dirty, one scan in a hundred is sent twice, and every tracking number has been used twice.
const SCANS: &str = "
    SELECT scan_id, parcel_id, if(hash(scan_id) % 20 = 0, lower(parcel_id) || ' ', parcel_id) AS tracking_no,
        $day + date_trunc('second', s.scanned_at)::TIME AS scanned_at,
        $day + s.scanned_at::TIME + to_seconds(5 + retry) AS ingested_at, $day AS scan_date,
        right(depot, 3)::INT AS depot_id, status AS event_type, scanner AS device_id,
        concat_ws(';', round(latitude, 4), round(longitude, 4), measured_kg, note) AS payload
    FROM (SELECT *, unnest(if(hash(scan_id) % 100 = 1, [0, 1], [0])) AS retry FROM $file) s";
const PARCELS: &str = "
    SELECT parcel_id, parcel_id AS tracking_no, (hash(city) % 5000)::INT AS route_id,
        if(hash(parcel_id) % 50 = 0, 'CANCELLED', 'OPEN') AS status, service AS service_level,
        (hash(address) % 30000 / 1000)::DECIMAL(7, 3) AS weight_kg,
        date_trunc('second', created_at) + INTERVAL 300 DAY AS promised_at, created_at AS updated_at, address
    FROM $file";
const HISTORY: &str = "
    SELECT parcel_id AS tracking_no, if(is_current, parcel_id, reverse(parcel_id)) AS parcel_id,
        if(is_current, created_at + INTERVAL 285 DAY, created_at) AS valid_from,
        if(is_current, NULL, created_at + INTERVAL 285 DAY) AS valid_to, (hash(city, is_current) % 5000)::INT AS route_id
    FROM $file, unnest([false, true]) t(is_current)";
const DEPOTS: &str = "
    SELECT range::INT AS depot_id, 'Depot ' || range AS depot_name, 'Region ' || range % 12 AS region, 'UTC' AS tz FROM range(600)";
const ROUTES: &str = "
    SELECT range::INT AS route_id, 'Route ' || range AS route_name, 'Carrier ' || range % 30 AS carrier FROM range(5000)";

/// Returns the scans first.
pub fn extend(nightly: &Dataset, dir: &Path, checker: &Checker) -> Result<Vec<Table>> {
    let Dataset { left, right, .. } = nightly;
    let table = |(name, query, source, count): (&str, &str, &Table, usize)| {
        let dir = dir.join(name);
        fs::create_dir_all(&dir)?;
        let write = |(at, file): (usize, &TableFile)| {
            let query = query
                .replace("$file", &format!("'{}'", source.dir.join(&file.name).display()))
                .replace("$day", &format!("(DATE '2026-12-02' + {})", at * 30 / count));
            let copy =
                format!("SET threads = 1; COPY ({query}) TO '{}' (COMPRESSION zstd)", file.name);
            let rows = checker.run(&dir, &copy)?[0][0].parse()?;
            Ok(TableFile {
                name: file.name.clone(),
                rows,
                bytes: dir.join(&file.name).metadata()?.len(),
            })
        };
        let files =
            source.files[..count].par_iter().enumerate().map(write).collect::<Result<_>>()?;
        Ok(Table { name: name.into(), dir, files })
    };
    let tables = [
        ("scans", SCANS, left, left.files.len()),
        ("parcels", PARCELS, right, right.files.len()),
        ("parcel_hist", HISTORY, right, right.files.len()),
        ("depots", DEPOTS, right, 1),
        ("routes", ROUTES, right, 1),
    ];
    tables.into_iter().map(table).collect()
}
