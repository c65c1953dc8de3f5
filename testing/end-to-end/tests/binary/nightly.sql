SELECT s.*, p.route_id, p.status, p.service_level, p.weight_kg, p.promised_at, p.address
FROM scans s JOIN parcels p ON s.parcel_id = p.parcel_id
WHERE s.scan_date >= DATE '2026-12-31' - 28 AND p.status <> 'CANCELLED';

SELECT s.scan_id, s.parcel_id, s.scanned_at, s.event_type, s.payload, p.status, p.address,
       d.depot_name, d.region, r.route_name, r.carrier
FROM scans s
JOIN parcels p ON s.parcel_id = p.parcel_id
LEFT JOIN depots d ON s.depot_id = d.depot_id
LEFT JOIN routes r ON p.route_id = r.route_id;

SELECT p.parcel_id, p.route_id, p.address, s.scanned_at, s.depot_id, s.event_type
FROM parcels p
LEFT JOIN (SELECT *, row_number() OVER (PARTITION BY parcel_id ORDER BY scanned_at DESC, scan_id DESC) AS rn FROM scans) s
  ON s.parcel_id = p.parcel_id AND s.rn = 1;

SELECT s.scan_id, s.scanned_at, s.payload, h.parcel_id, h.route_id
FROM scans s JOIN parcel_hist h
  ON s.tracking_no = h.tracking_no
 AND s.scanned_at >= h.valid_from
 AND s.scanned_at < coalesce(h.valid_to, TIMESTAMP '9999-12-31 00:00:00');

WITH d AS (SELECT *, row_number() OVER (PARTITION BY parcel_id, scan_id ORDER BY ingested_at DESC) AS rn FROM scans)
SELECT d.scan_id, d.parcel_id, d.scanned_at, d.payload, p.route_id, p.status
FROM d JOIN parcels p ON d.parcel_id = p.parcel_id WHERE d.rn = 1;

SELECT p.route_id, s.scan_date, count(*) AS scans, count(DISTINCT s.parcel_id) AS parcels,
       sum(p.weight_kg) AS kg, max(s.scanned_at) AS last_scan
FROM scans s JOIN parcels p ON s.parcel_id = p.parcel_id
GROUP BY p.route_id, s.scan_date;

SELECT s.scan_id, s.parcel_id, s.payload,
       CASE WHEN s.scanned_at > p.promised_at THEN 'LATE' ELSE 'ON_TIME' END AS sla,
       (epoch(p.promised_at) - epoch(s.scanned_at)) / 3600 AS hours_left,
       CAST(p.weight_kg * 1000 AS INT) AS grams, sha256(p.address) AS address_hash
FROM scans s JOIN parcels p ON s.parcel_id = p.parcel_id;

SELECT s.* FROM scans s WHERE NOT EXISTS (SELECT 1 FROM parcels p WHERE p.parcel_id = s.parcel_id);

SELECT s.scan_id, s.payload, p.parcel_id, p.route_id
FROM scans s JOIN parcels p ON upper(trim(s.tracking_no)) = p.tracking_no;
