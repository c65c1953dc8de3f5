"""Statements of one stage and of several, whose results must be DuckDB's."""

from errands import Errand
from places import Place, an_input

STATEMENTS = [
    "SELECT id, scan % 1000 AS rest, upper(scan_note) AS note FROM scans WHERE day <> {day}",
    "SELECT id, scan, parcel_note FROM scans {how} JOIN parcels USING (id)",
    "SELECT scan, parcel, name FROM scans {how} JOIN parcels USING (id) LEFT JOIN routes ON parcel % 300 = route",
    "SELECT name, day, count(*) AS n, count(DISTINCT id) AS ids, sum(scan % 1000)::BIGINT AS total, max(scan_note) AS note FROM scans JOIN parcels USING (id) JOIN routes ON parcel % 300 = route GROUP BY ALL",
    "SELECT id, scan, parcel FROM (FROM scans QUALIFY row_number() OVER (PARTITION BY id ORDER BY scan DESC) = 1) s {how} JOIN parcels USING (id)",
    "SELECT scan_note, count(*) AS n, min(parcel) AS least FROM scans {how} JOIN parcels USING (id) GROUP BY ALL",
    "WITH busy AS (SELECT id, count(*) AS n FROM scans GROUP BY id) SELECT n, count(*) AS ids, count(parcel) AS found FROM busy {how} JOIN parcels USING (id) GROUP BY n",
    "SELECT s.id, scan, parcel FROM scans s ASOF LEFT JOIN parcels p ON s.id = p.id AND scan >= parcel",
    "SELECT scan, parcel FROM scans s {how} JOIN parcels p ON s.id = p.id AND scan BETWEEN parcel - 200000000000 AND parcel + 200000000000",
    "SELECT id, scan FROM scans s WHERE NOT EXISTS (FROM parcels p WHERE p.id = s.id) AND scan > (SELECT max(parcel) // 2 FROM parcels)",
    "SELECT id, scan FROM scans WHERE id NOT IN (SELECT route FROM routes) AND id IN (SELECT id FROM parcels)",
    "SELECT id FROM scans WHERE day = {day} EXCEPT SELECT id FROM parcels",
    "SELECT id, scan_note AS note FROM scans UNION SELECT id, parcel_note FROM parcels UNION ALL SELECT route, name FROM routes",
    "SELECT scan, parcel FROM scans JOIN parcels USING (id) ORDER BY scan, parcel LIMIT 500 OFFSET 7",
    "SELECT count(*) AS n, count(DISTINCT parcel) AS parcels, bit_xor(scan) AS bits FROM scans {how} JOIN parcels USING (id)",
    "SELECT scan, rank() OVER w AS place, lag(scan) OVER w AS earlier, (sum(scan % 100) OVER w)::BIGINT AS total FROM scans WINDOW w AS (PARTITION BY id ORDER BY scan)",
    "SELECT day, id % 7 AS seventh, count(*) AS n, max(parcel) AS most FROM scans {how} JOIN parcels USING (id) GROUP BY ROLLUP (day, id % 7)",
    "SELECT route, count(*) AS n FROM parcels JOIN routes ON id >= route * 30 AND id < route * 30 + 45 GROUP BY route",
]


def statements(it: Errand) -> None:
    """A fifth of the scans share three keys. With no room for lookups, each join takes a stage."""
    scans = it.rows("scan", it.rng.choice([20_000, 120_000]))
    hot = "SELECT * REPLACE (if(scan % 5 = 0, scan % 3, id) AS id) FROM t"
    routes = "SELECT range AS route, 'route ' || range % 40 AS name FROM range(250)"
    tables = {"scans": it.sql(hot, t=scans), "parcels": it.parcels, "routes": it.sql(routes)}
    flags = [f"--table={name}={an_input(it, name, rows)}" for name, rows in tables.items()]
    for pattern in it.rng.sample(STATEMENTS, 4):
        how = it.rng.choice(["INNER", "LEFT", "RIGHT", "FULL"])
        statement, place = pattern.format(how=how, day=it.rng.randrange(5)), Place(it)
        words = ["sql", statement, *flags, *place.words]
        if pattern != STATEMENTS[-1] and "max(parcel)" not in pattern:  # These need a lookup.
            words += it.rng.choice([[], ["--lookup-size=0"], ["--lookup-size=64KiB"]])
        words += ["--job-id", f"{it.name}-{next(it.load.numbers)}"]
        told, truth = it.ask("P176", *words), it.sql(statement, **tables)
        it.claim("P176", f"the result of {statement}", place.read("P176"), truth)
        counts = [told["rows"], it.ask("P177", *words)["rows"]]
        it.claim(
            "P177", "the rows that a statement and its repeat report", counts, [len(truth)] * 2
        )
    place = Place(it, "cluster")
    it.ask("P176", "sql", "SELECT entropy(scan) FROM scans", *flags, *place.words, refused=True)
    late = "SELECT max(scan_note)::INTEGER AS bad FROM scans JOIN parcels USING (id) GROUP BY day"
    it.ask("P177", "sql", late, *flags, *place.words, refused=True)
    it.ask("P177", "describe", place.name, refused=True)
