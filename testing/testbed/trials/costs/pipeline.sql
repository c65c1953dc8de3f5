-- enriched
SELECT s.*, p.created_at, p.city, p.postcode, p.service, d.region, r.route_id, v.sla_hours
FROM scans s
LEFT JOIN parcels p USING (parcel_id)
LEFT JOIN depots d USING (depot)
LEFT JOIN routes r ON r.postcode = p.postcode
LEFT JOIN services v ON v.service = p.service;

-- latest_scan
SELECT parcel_id, status, depot, scanned_at FROM scans WHERE parcel_id IS NOT NULL
QUALIFY row_number() OVER (PARTITION BY parcel_id ORDER BY scanned_at DESC, scan_id DESC) = 1;

-- dwell_lag_lead
SELECT parcel_id, depot, scanned_at, lag(depot) OVER w AS came_from,
       date_diff('minute', scanned_at, lead(scanned_at) OVER w) AS dwell_minutes
FROM scans WHERE parcel_id IS NOT NULL
WINDOW w AS (PARTITION BY parcel_id ORDER BY scanned_at, scan_id);

-- depot_rank
SELECT region, depot, count(*) AS scans, rank() OVER (PARTITION BY region ORDER BY count(*) DESC) AS place
FROM scans JOIN depots USING (depot) GROUP BY region, depot;

-- route_load_chain
SELECT r.route_id, d.region, s.day, count(*) AS scans, sum(s.measured_kg) AS kg,
       count(*) FILTER (WHERE date_diff('hour', p.created_at, s.scanned_at) > v.sla_hours) AS late
FROM scans s JOIN parcels p USING (parcel_id) JOIN depots d USING (depot)
JOIN routes r ON r.postcode = p.postcode JOIN services v ON v.service = p.service
GROUP BY ALL;

-- partition_overwrite
SELECT day, depot, status, count(*) AS scans FROM scans WHERE day >= DATE '2026-02-27' GROUP BY ALL;

-- top_cities
SELECT city, count(*) AS failures FROM scans JOIN parcels USING (parcel_id)
WHERE status = 'DELIVERY_FAILED' GROUP BY city ORDER BY failures DESC, city LIMIT 20;

-- distinct_counts
SELECT day, count(DISTINCT parcel_id) AS parcels, count(DISTINCT scanner) AS scanners, count(DISTINCT depot) AS depots FROM scans GROUP BY day;

-- unnest_tags
SELECT tag, count(*) AS scans FROM scans JOIN (SELECT depot, unnest(tags) AS tag FROM depots) USING (depot) GROUP BY tag;

-- transit_p95
SELECT service, quantile_cont(date_diff('hour', created_at, scanned_at), 0.95) AS p95_hours
FROM scans JOIN parcels USING (parcel_id) WHERE status = 'DELIVERED' GROUP BY service;

-- local_day
SELECT depot, CAST((scanned_at AT TIME ZONE 'UTC') AT TIME ZONE 'Europe/Oslo' AS DATE) AS local_day, count(*) AS scans FROM scans GROUP BY ALL;

-- rollup
SELECT region, depot, count(*) AS scans FROM scans JOIN depots USING (depot) GROUP BY ROLLUP (region, depot);

-- tariff_scd2
SELECT p.service, t.valid_from, sum(s.measured_kg * t.per_kg) AS revenue
FROM scans s JOIN parcels p USING (parcel_id)
JOIN tariffs t ON t.service = p.service AND s.scanned_at >= t.valid_from AND s.scanned_at < t.valid_to
WHERE s.status = 'PICKED_UP' GROUP BY ALL;

-- never_delivered
SELECT parcel_id, md5(concat_ws('-', parcel_id, CAST(sender AS VARCHAR))) AS sk, created_at FROM parcels p
WHERE NOT EXISTS (SELECT 1 FROM scans s WHERE s.parcel_id = p.parcel_id AND s.status = 'DELIVERED');
