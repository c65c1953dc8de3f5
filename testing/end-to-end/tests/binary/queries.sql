-- One statement on each line, over the tables of query_tables.rs and `odd`.

-- No table
SELECT 1 AS n, 'a' AS t UNION ALL SELECT 2, NULL
SELECT sum(n) AS total FROM range(100) AS r(n) JOIN (VALUES (3), (5)) AS v(n) USING (n)

-- Names
SELECT ID, A.K, k, K AS k_1, "J" FROM a
SELECT * FROM b JOIN c ON b.j = c.j
SELECT k_1, x.J FROM (SELECT b.k, c.k, b.j FROM b, c WHERE b.id = c.id) AS X
SELECT k + 1, -j, - -j, UPPER(t), CAST(j AS BIGINT), f * (j + 2.50), t IS NULL, j NOT IN (1, 2), t LIKE 'x%', CASE WHEN j > 1 THEN 1 END, coalesce(k, 0), year(d), trim(t), 'it''s', j <> 2 FROM c
SELECT count(*), COUNT(k), Sum(f), count(DISTINCT c.j), max(t) FILTER (WHERE j > 3) FROM c
SELECT j + 1 AS x, x * 2 AS y, j + 1 AS j, j AS z FROM b WHERE y > 10
SELECT x, y FROM c AS r(x, y) WHERE r.x > 3
SELECT * EXCLUDE (t, b.f) REPLACE (b.j + 1 AS j) FROM b JOIN c USING (id)
SELECT * RENAME (k AS key) FROM c
FROM c SELECT t WHERE j > 5;
FROM 'c/*.parquet'
SELECT x.id FROM read_parquet('b/*.parquet') AS x JOIN c USING (k)
SELECT '''''', '\''' || t, '$0' AS dollar, id AS "a "" b", id AS "x#0" FROM c /* a comment */ -- another
SELECT "my key", mixed, odd.place.city, place, tags FROM odd WHERE place.zip > 2
SELECT * FROM odd JOIN c ON "My Key" = c.id AND place.zip < c.j
SELECT place, tags, count(*) AS n FROM odd GROUP BY ALL
SELECT DISTINCT place FROM odd

-- Joins
SELECT a.id, x.id FROM a JOIN c USING (k) LEFT JOIN b AS x ON a.id BETWEEN x.k AND x.k + 2
SELECT id FROM (SELECT DISTINCT ON (k) * FROM b ORDER BY id) AS x WHERE NOT EXISTS (FROM a WHERE a.id < x.k - 90)
SELECT * FROM a JOIN b USING (k)
SELECT k, a.k AS ak, b.k AS bk FROM a FULL JOIN b USING (k)
SELECT k, a.id, b.t FROM a FULL JOIN b USING (k)
SELECT * FROM b RIGHT JOIN c USING (j, t) LEFT JOIN a USING (j, t)
SELECT j, a.id FROM b FULL JOIN c USING (j) FULL JOIN (FROM a WHERE id < 50) a USING (j)
SELECT * FROM (SELECT k, t FROM a) NATURAL JOIN (SELECT k, f FROM b)
SELECT a.id, b.id, c.id FROM a, c, b WHERE a.k = b.k AND b.j = c.j AND a.f < c.f
SELECT a.id, b.id FROM a, b WHERE (a.k = b.k AND a.j < 3) OR (b.j < 3 AND a.k = b.k)
SELECT b.id, c.id FROM b CROSS JOIN c
SELECT b.id, c.id FROM b LEFT JOIN c ON b.j BETWEEN c.j AND c.j + 1
SELECT b.id, c.id FROM b FULL JOIN c ON b.j > c.j + 25
SELECT * FROM a SEMI JOIN b ON a.k = b.k AND a.j < b.j
SELECT * FROM a ANTI JOIN b USING (k)
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND a.j < b.j AND a.f > 0 AND b.f > 0
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k WHERE b.id IS NULL OR b.j = 3
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k WHERE b.j > 3 AND a.k < 50
SELECT b.id, c.id FROM b JOIN c ON b.k IS NOT DISTINCT FROM c.k
SELECT b.id, c.id FROM b LEFT JOIN c ON b.f = c.f
SELECT b.f, x.f FROM b JOIN (SELECT -f AS f FROM b) x ON b.f = x.f
SELECT x.mixed, y.mixed FROM odd x JOIN odd y USING (place, tags)
SELECT x.mixed, y.mixed FROM a JOIN odd x ON a.id = x.mixed LEFT JOIN odd y ON x.place = y.place
SELECT x.mixed, y.mixed FROM odd x JOIN (SELECT DISTINCT ON (place, mixed % 2) * FROM odd ORDER BY mixed) y USING (place)
SELECT b.id, c.id FROM a JOIN b USING (id) LEFT JOIN c ON b.f * 0 = c.f * 0
SELECT count(DISTINCT f * 0) AS zeros FROM b
SELECT b.id, c.id FROM b JOIN c ON b.n = c.j
SELECT b.j, c.k FROM b JOIN c ON b.j = c.k
SELECT b.id, c.id FROM b JOIN c ON b.j = c.j AND b.j = c.id
SELECT b.id, x.one FROM b LEFT JOIN (SELECT k, 1 AS one FROM c) x ON b.k = x.k
SELECT b.id, x.k FROM b JOIN (SELECT k, 1 AS one FROM c) x ON b.j = x.one
SELECT a.id, c.id FROM a LEFT JOIN (b JOIN c ON b.j = c.j) ON a.k = b.k
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON a.k = b.k LEFT JOIN c ON a.k = c.k
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON a.k = b.k JOIN c ON a.k = c.k
SELECT a.id, b.id FROM a ASOF JOIN b ON a.k = b.k AND a.id >= b.id
SELECT a.id, b.id FROM a ASOF LEFT JOIN b ON b.id > a.j AND a.k = b.k WHERE a.f > 0
SELECT a.id, b.id FROM a ASOF JOIN b ON a.k = b.k AND a.id >= b.id WHERE b.j < 9
SELECT * FROM b ASOF JOIN c USING (j, id)
SELECT b.id, c.id FROM b ASOF LEFT JOIN c ON b.k <= c.id
SELECT a.id, e.id FROM a LEFT JOIN e USING (k)

-- Groups
SELECT UPPER(t) AS x, (j * 2) + 1 AS y, f::INT AS z, count(*) FROM b GROUP BY upper(t), j * 2 + 1, CAST(f AS INTEGER)
SELECT (j + 1) * 2 AS x, j + 1 * 2 AS y, t || 'a' AS z, t || 'A' AS w, TRY_CAST(j AS INT2) AS u, j::TEXT AS v FROM c
SELECT (SELECT count(*) FROM b) AS x, count(*) FROM e GROUP BY ALL
SELECT (SELECT count(*) FROM b WHERE b.j = c.j) AS x, count(*) FROM c GROUP BY ALL
SELECT j, d, count(*) FILTER (f > 3) AS x, bit_xor(j) AS y FROM b GROUP BY (j, d)
SELECT d, count(DISTINCT (j, t)) AS x, count(DISTINCT (k, j)) FILTER (WHERE f > 0) AS y, count(*) FROM a GROUP BY d
SELECT k, first(t ORDER BY id DESC) AS x, last(t ORDER BY id) AS y, any_value(t ORDER BY id) AS z FROM a GROUP BY k
SELECT k, first(coalesce(j, -1) ORDER BY j) AS x, last(j ORDER BY j) AS y, last(j ORDER BY j DESC NULLS FIRST) AS z FROM a GROUP BY k
SELECT j, count(*), sum(k), avg(f), min(t), max(d), sum(n), stddev(f), bool_or(f > 0), arg_max(t, id) FROM a GROUP BY j
SELECT j % 3 AS m, d, count(*) AS rows FROM a GROUP BY m, 2 HAVING rows > 40 AND max(f) > 1
SELECT upper(t), 1 AS one, j + 1, sum(f) FROM a GROUP BY ALL
SELECT (j + 1) * 2, count(*) FROM a GROUP BY j + 1
SELECT total // 2 AS half, sum(total) % 7 AS rest FROM (SELECT sum(j) AS total FROM a GROUP BY k) GROUP BY 1
SELECT f, count(*) FROM a GROUP BY f
SELECT sum(j) AS j FROM c HAVING j > 100
SELECT count(*), sum(k), min(t), count(DISTINCT j) FROM e
SELECT count(*) FROM a
SELECT count(*) FROM a JOIN b USING (k)
SELECT count(*) FROM c HAVING 1 = 0
SELECT 1 AS one FROM (SELECT count(*) FROM c)
SELECT 'all' AS kind, count(*) FROM c GROUP BY 1
SELECT count(*) FROM (SELECT k FROM a GROUP BY k)
SELECT d, count(DISTINCT k), count(DISTINCT t), sum(DISTINCT j), avg(f), count(*) FROM a GROUP BY d
SELECT count(DISTINCT k), count(DISTINCT t) FILTER (WHERE j > 30) FROM a
SELECT k, count(*), max(b.t) FROM a LEFT JOIN b USING (k) GROUP BY k
SELECT b.k, count(*) FROM a LEFT JOIN b ON a.k = b.k GROUP BY b.k
SELECT x.k, count(*) FROM b LEFT JOIN (SELECT k, max(j) AS j FROM c GROUP BY k) x ON b.j = x.j GROUP BY x.k

-- First rows
SELECT DISTINCT j, t, f, 1 AS one FROM a
SELECT DISTINCT a.j, b.t FROM a JOIN b USING (k)
SELECT b.id, x.j FROM b JOIN (SELECT DISTINCT k, j FROM a) x USING (k)
SELECT DISTINCT ON (k) k, t FROM a ORDER BY k, f DESC, id
SELECT * FROM (SELECT DISTINCT ON (k) k, j FROM a ORDER BY id) WHERE j > 10
SELECT id FROM a QUALIFY row_number() OVER (PARTITION BY k ORDER BY d NULLS FIRST, id DESC) <= 2
SELECT id, row_number() OVER w AS rn FROM a WINDOW w AS (PARTITION BY j % 2, t ORDER BY id) QUALIFY rn = 3
SELECT id, row_number() OVER (ORDER BY f, id) AS x, row_number() OVER (PARTITION BY j ORDER BY id) AS y FROM b QUALIFY y = 1
SELECT id, row_number() OVER (ORDER BY f, id) AS x, row_number() OVER (PARTITION BY j ORDER BY id) AS y FROM b QUALIFY x < 99
SELECT a.id, b.id FROM a JOIN b USING (k) QUALIFY row_number() OVER (PARTITION BY k ORDER BY a.id, b.id) = 1
SELECT j, d, count(*) FROM a GROUP BY j, d QUALIFY row_number() OVER (PARTITION BY j ORDER BY count(*) DESC, d) = 1
SELECT t FROM a ORDER BY f DESC, id LIMIT 7 OFFSET 3
SELECT j, count(*) AS rows FROM a GROUP BY j ORDER BY rows DESC, 1 LIMIT 5
SELECT DISTINCT t FROM a ORDER BY ALL LIMIT 3
SELECT -id AS id FROM c ORDER BY id LIMIT 2
SELECT * FROM (FROM a ORDER BY id LIMIT 100) WHERE j > 20
SELECT count(*) FROM (FROM a LIMIT 17)
SELECT * FROM a LIMIT 0
SELECT id FROM c ORDER BY t

-- Sets
SELECT j FROM b EXCEPT SELECT n FROM c EXCEPT SELECT t FROM b
SELECT id FROM c UNION ALL BY NAME SELECT mixed AS id, place, tags FROM odd
SELECT tags FROM odd UNION SELECT NULL FROM c
SELECT k, t FROM a UNION ALL SELECT j, NULL FROM b UNION ALL SELECT id, 'e' FROM e
SELECT j FROM a UNION SELECT k FROM b
SELECT j FROM c UNION ALL SELECT f FROM c UNION SELECT n FROM b ORDER BY 1 LIMIT 9
SELECT * FROM (SELECT j AS x FROM b UNION ALL SELECT t FROM c) WHERE x < '2'
SELECT id, t FROM c UNION ALL BY NAME SELECT d, id FROM b
SELECT k FROM a EXCEPT SELECT k FROM c
SELECT j, t FROM a INTERSECT SELECT j, t FROM b
SELECT * FROM odd UNION ALL SELECT * FROM odd WHERE mixed > 3
SELECT k, count(*) FROM (SELECT k FROM a UNION ALL SELECT c.k FROM b JOIN c USING (j)) GROUP BY k

-- Subqueries
SELECT id FROM b WHERE k = ANY (SELECT k FROM a) AND j <> ALL (SELECT j FROM c WHERE j > 3)
SELECT id, EXISTS (FROM a WHERE a.k = b.k AND a.d < b.d) AS x, EXISTS (FROM c WHERE b.f <= c.j - 20) AS y FROM b
SELECT id FROM b WHERE j = 1 OR NOT EXISTS (FROM a WHERE a.k = b.k AND a.j % 2 <> b.j % 2)
SELECT b.id, c.id FROM b FULL JOIN c ON b.j = c.j AND c.f > (SELECT avg(f) FROM c) AND b.k NOT IN (SELECT id FROM c)
SELECT * FROM c LEFT JOIN b ON b.j = c.j AND b.id = (SELECT max(id) FROM b AS x WHERE x.j = c.j)
WITH b AS (SELECT k, max(j) AS j FROM b GROUP BY k), x(p, q) AS MATERIALIZED (FROM b WHERE j > 3) SELECT * FROM x JOIN b ON q = b.k
WITH limits AS (SELECT 20 AS low, DATE '2027-01-05' AS day) SELECT id FROM b, limits WHERE j > low AND d = day
SELECT id FROM a WHERE k IN (SELECT k FROM b WHERE j > 20) AND NOT EXISTS (FROM c WHERE c.k = a.k)
SELECT id FROM a WHERE (k, j) IN (SELECT k, j FROM b)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE k IS NOT NULL)
SELECT id FROM a WHERE NOT (k IN (SELECT k FROM e))
SELECT id FROM a WHERE j NOT IN (SELECT j FROM b WHERE b.k = a.k)
SELECT id FROM b WHERE EXISTS (SELECT 1 FROM a WHERE a.k = b.k AND a.j <> b.j AND a.t IN (SELECT t FROM c))
SELECT id FROM c WHERE EXISTS (FROM b) AND NOT EXISTS (FROM e)
SELECT id FROM b WHERE j = 1 OR EXISTS (SELECT 1 FROM c WHERE c.k = b.k LIMIT 1)
SELECT id, k IN (SELECT k FROM c) AS x, j NOT IN (SELECT j FROM c WHERE c.d = b.d) AS y FROM b
SELECT id, f - (SELECT max(f) FROM c) AS below FROM b WHERE below > -5 AND j > (SELECT avg(j) FROM a)
SELECT id, (SELECT t FROM b WHERE id = 3) AS x, (SELECT t FROM e) AS y FROM c
SELECT id, (SELECT count(*) + 1 FROM a WHERE a.k = b.id) AS x FROM b
SELECT id FROM a WHERE f = (SELECT max(f) FROM a AS other WHERE other.k = a.k)
SELECT id, (SELECT t FROM a WHERE a.k = b.k ORDER BY id DESC LIMIT 1) AS latest FROM b
SELECT j, count(*) / (SELECT count(*) FROM a) AS share FROM a GROUP BY j HAVING count(*) > (SELECT count(*) FROM c) AND j IN (SELECT j FROM c)
SELECT sum(f - (SELECT min(f) FROM c)) AS x FROM b
SELECT b.id, c.id FROM b JOIN c ON b.j = c.j AND b.k IN (SELECT id FROM c)
SELECT id FROM c WHERE (SELECT max(f) FROM b) IN (SELECT f FROM a)
SELECT id, 3 IN (SELECT j FROM b WHERE b.k = c.k) AS x, 99 NOT IN (SELECT id FROM c) AS y FROM c WHERE j > 30 OR 7 IN (SELECT k FROM a WHERE a.j = c.j)

-- Spellings that the parser would read in another way
SELECT -j ^ 2 AS x, -(j ^ 2) AS y, -(2 ^ 2) AS z, -2 ^ 2 AS w, 2 ^ +3 ^ 2 AS v, 2 ^ - (j % 4) ^ 2 AS u FROM c
FROM (SELECT E'a\tb', E'it\'s' || e FROM (SELECT t AS e FROM c)) AS escaped(x, y)
SELECT id, NOT NOT (SELECT max(j) > 3 FROM b) AS x FROM c WHERE NOT EXISTS (FROM b WHERE b.k = c.k) IS NULL
SELECT current_date, localtimestamp * 2 AS x, current_time FROM (SELECT d AS "current_date", j AS "localtimestamp", t AS "current_time" FROM c)
SELECT current_date, CURRENT_TIMESTAMP FROM e
SELECT id FROM (SELECT id, DATE '2001-01-01' + j AS "current_date" FROM c) AS o WHERE EXISTS (FROM b WHERE b.id = o.id AND DATE '2002-01-01' + b.j < current_date)
SELECT max(DATE '2001-01-01' + j) AS "current_date" FROM c HAVING max(DATE '2001-01-01' + j) < current_date
SELECT id, DATE '2001-01-01' + j AS "current_date" FROM c QUALIFY row_number() OVER (ORDER BY id) < 9 AND year(current_date) > 2001
SELECT DATE '2001-01-01' + j AS "current_date" FROM c GROUP BY current_date HAVING year(current_date) = 2001

-- Values and types
SELECT round(id / 100 / 2, 2) AS x, round(-id * 0.0105::DOUBLE, 3) AS y, round(id / 20, 1) AS z FROM a
SELECT small * hour AS x, small + one AS y, small + unset AS z, small + never AS w FROM (SELECT j::SMALLINT AS small, 3600 AS hour, -1 AS one, NULL AS unset, CASE WHEN j > 1 THEN NULL END AS never FROM c) WHERE small * hour > 0
SELECT id, d + INTERVAL (j) DAY AS due FROM c WHERE d + INTERVAL (k) HOUR > DATE '2027-01-05'
SELECT j, total // 2 AS half FROM (SELECT j, coalesce(sum(k), 0) - sum(id) AS total FROM b GROUP BY j UNION ALL SELECT j, k FROM c)
SELECT j, bit_and(u) AS x, bit_xor(DISTINCT u) AS y, bit_or(h) FILTER (id > 9) AS z, bit_xor(h) AS w FROM (SELECT id, j, (k * 40000000000000001::HUGEINT)::UBIGINT AS u, (k - 99) * 123456789012345678901234567 AS h FROM b) GROUP BY j
SELECT id, row_number() OVER (PARTITION BY k ORDER BY id) AS r FROM b QUALIFY j = 1 AND k < 200
SELECT j FROM b FULL JOIN c USING (j) LEFT JOIN (SELECT k AS j FROM c) USING (j)
SELECT j FROM c JOIN (SELECT k AS j FROM c) USING (j) FULL JOIN b USING (j)

-- Guards
SELECT id FROM b WHERE j > (SELECT min(j) FROM b) AND k % j = 0
SELECT id FROM (SELECT id, j, if(j = 3, k::TEXT, 'none') AS s FROM a) WHERE j IN (SELECT j FROM b WHERE j = 3) AND s::INTEGER > 5 AND id < 2000
SELECT id FROM c WHERE EXISTS (FROM b WHERE b.id = c.id AND b.j > (SELECT min(j) FROM b) AND b.k % b.j < 5)
SELECT b.id FROM b JOIN c USING (k) WHERE b.k IN (SELECT k FROM a) AND b.j::BIGINT <> 0 AND c.id % b.j = 0
SELECT x.id FROM (SELECT id, j, k, if(j = 3, k::TEXT, 'none') AS s FROM a) AS x, c WHERE x.k IN (SELECT k FROM b) AND x.j::BIGINT = 3 AND x.s::INTEGER = c.k
SELECT id, z FROM (SELECT *, 12 // j AS z FROM b) WHERE k IN (SELECT k FROM a) AND j * 2 > 0 AND z > 3
SELECT id FROM b WHERE k IN (SELECT k FROM a) AND j * 2 > 0 AND EXISTS (FROM c WHERE c.j = 12 // b.j)
WITH t AS (SELECT j, max(s::INTEGER) AS z FROM (SELECT id, j, k, if(j = 3, k::TEXT, 'none') AS s FROM a) GROUP BY j) SELECT z FROM t WHERE j = 3 UNION ALL SELECT z FROM t WHERE j::TEXT LIKE '3' AND z > 0

-- A key that every branch of an OR has.
SELECT id, (SELECT count(*) FROM b WHERE (b.k = c.k AND (b.j < 9 OR b.f > 3)) OR (b.t LIKE 'x%' AND b.k = c.k)) AS n, (SELECT max(j) FROM b WHERE b.k = c.k OR (b.k = c.k AND j = 1)) AS m FROM c

-- Windows.
SELECT id, row_number() OVER (PARTITION BY j ORDER BY id) AS r, row_number() OVER (ORDER BY j, id) AS o FROM a QUALIFY r = 1
SELECT id, row_number() OVER (PARTITION BY j ORDER BY id) AS r, row_number() OVER (ORDER BY j, id) AS o FROM a QUALIFY o <= 200 AND r <= 3
SELECT count(*) AS n FROM (SELECT id, row_number() OVER w AS r, first_value(id) OVER w AS f FROM a WINDOW w AS (PARTITION BY k ORDER BY j)) WHERE r = 1 AND id <> f
SELECT count(*) OVER () AS n FROM b
SELECT k, sum(j) OVER () AS s, lag(t) OVER (ORDER BY id) AS t FROM e
SELECT j, count(*) AS n, count(*) / sum(count(*)) OVER () AS share, avg(count(*)) OVER (ORDER BY j ROWS 6 PRECEDING) AS mean FROM a GROUP BY j
SELECT id, sum(j) OVER v AS s, sum(j) OVER (w ORDER BY id DESC) AS r FROM b WINDOW w AS (PARTITION BY d), v AS (w ORDER BY id)
SELECT mixed, lag(place) OVER w AS p, lead(tags, 2) OVER w AS t, count(place) OVER w AS n, max(mixed) OVER (PARTITION BY place, tags) AS m FROM odd WINDOW w AS (ORDER BY mixed)
SELECT id, first(j) OVER w AS a, last(j) OVER w AS b, any_value(j) OVER w AS c, first(j IGNORE NULLS) OVER w AS d, lag(j RESPECT NULLS) OVER w AS e FROM b WINDOW w AS (ORDER BY id ROWS 2 PRECEDING)
SELECT id, lag(j, 1, 1.7) OVER w AS a, lead(n, 2, 100) OVER w AS b, lag(j, 1, id) OVER w AS c, lag(j, -1, '7') OVER w AS d, lag(5, 1, NULL) OVER w AS e FROM c WINDOW w AS (ORDER BY id)
SELECT id, count(*) OVER (ORDER BY d + INTERVAL 68 DAY + to_hours(id % 24) + INTERVAL 12 DAY RANGE INTERVAL 1 MONTH PRECEDING) AS n FROM b
SELECT id, sum(x) OVER (ORDER BY id ROWS 1 PRECEDING) AS s FROM (SELECT id, CASE id WHEN 3 THEN 1e300 WHEN 9 THEN 'nan'::DOUBLE WHEN 15 THEN 'inf'::DOUBLE ELSE 0.5 END AS x FROM c)
SELECT id, sum(n) OVER (ORDER BY n RANGE BETWEEN 1 PRECEDING AND 0.5 FOLLOWING) AS s, bit_and(id::UBIGINT) OVER (PARTITION BY k) AS b FROM b
SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 9223372036854775 PRECEDING AND 9223372036854775 FOLLOWING) AS n, lead(id, 9223372036854775) OVER (ORDER BY id) AS l FROM c
SELECT DISTINCT j, max(k) OVER (PARTITION BY j) AS k FROM a
SELECT id FROM b ORDER BY sum(f) OVER (PARTITION BY j), id LIMIT 9
SELECT id, (SELECT max(s) FROM (SELECT sum(j) OVER (ORDER BY id ROWS 1 PRECEDING) AS s FROM a WHERE a.k = c.k)) AS s FROM c
WITH r AS (SELECT id, k, rank() OVER (PARTITION BY k ORDER BY j) AS r FROM b) SELECT x.id, y.id AS other FROM r x JOIN r y ON x.k = y.k AND x.r = y.r + 1

-- Grouping sets.
SELECT j, k, count(*) AS n, sum(f) AS f, first(t) AS t, grouping_id(k, j) AS g FROM e GROUP BY CUBE (j, k)
SELECT e.j, count(*) AS n FROM a JOIN e USING (k) GROUP BY ROLLUP (e.j)
SELECT j FROM e GROUP BY ROLLUP (j)
SELECT count(*) AS n FROM a GROUP BY ()
SELECT j, grouping(j) AS g FROM a GROUP BY (), j
SELECT j + 1 AS next, j, sum(j) AS s FROM c GROUP BY GROUPING SETS ((j + 1), (j))
SELECT place, tags, count(*) AS n FROM odd GROUP BY ROLLUP (place, tags)
SELECT x, y, count(*) AS n FROM (SELECT j AS x, j AS y FROM c) GROUP BY CUBE (x, y)
SELECT j, count(*) AS n FROM a GROUP BY ROLLUP (j) ORDER BY grouping(j) DESC, j LIMIT 3
SELECT r.j, r.n, id FROM (SELECT j, count(*) AS n FROM a WHERE j < 9 GROUP BY ROLLUP (j)) r JOIN c ON r.j IS NOT DISTINCT FROM c.j
SELECT n, count(*) AS sets FROM (SELECT count(*) AS n FROM c GROUP BY j, ROLLUP (k, k)) GROUP BY n

-- Aggregates that sort.
SELECT median(j) AS m, string_agg(t) AS s, list(t) AS l, count(*) AS n FROM e
SELECT j, median(f::FLOAT) AS a, quantile_cont((f / 7)::FLOAT, 0.3) AS b, quantile_cont(n, 0.95) AS c, quantile_cont(-n, 0.07) AS d, median(k::UBIGINT) AS e, quantile(id, 0) AS f, median(k > 9) AS g FROM a GROUP BY j
SELECT j, (quantile_cont(f / 7, 0.123) * 2 ^ 50)::HUGEINT::TEXT AS exact FROM a GROUP BY j
SELECT quantile_cont(x, 0.1) AS a, quantile_cont(x, 0.5) AS b, quantile_cont(x, 1) AS c FROM (SELECT CASE WHEN id < 3 THEN '-inf' WHEN id < 14 THEN '1' WHEN id < 29 THEN 'inf' ELSE 'nan' END::DOUBLE AS x FROM c)
SELECT j, string_agg('', 'x') AS a, string_agg(id, ', ' ORDER BY id) FILTER (k > 300) AS b, group_concat(NULL) AS c, listagg(d, '' ORDER BY id) AS d FROM b GROUP BY j
SELECT j, count(DISTINCT k) AS a, count(DISTINCT t) AS b, median(k) AS c FROM a GROUP BY j HAVING median(f) > 5
SELECT id, (SELECT median(j) FROM a WHERE a.k = c.k) AS m, (SELECT string_agg(t ORDER BY id) FROM b WHERE b.k = c.k) AS s FROM c
SELECT j, median(k) AS m, list(k) AS l FROM e GROUP BY ROLLUP (j)

-- Generated rows.
SELECT unnest(tags), unnest(tags) + 1 AS next FROM odd
SELECT tag, count(*) AS n FROM a JOIN (SELECT mixed AS j, unnest(tags) AS tag FROM odd) USING (j) GROUP BY tag
FROM odd, unnest(tags) WHERE mixed < 4
SELECT mixed, x, c.t FROM odd, unnest(tags) AS u(x) LEFT JOIN c ON c.id = x * 40
SELECT tags FROM odd UNION ALL SELECT list(j) FROM c GROUP BY id
SELECT j, unnest(list(k)) AS k FROM c GROUP BY j
FROM c, generate_series(2), range(1, 10, 4), generate_series(5, 1, -2) g WHERE id < 2
SELECT id, i FROM c LEFT JOIN range(5, 1) AS r(i) ON true LEFT JOIN generate_series(1, NULL) ON true
SELECT i FROM generate_series(9223372036854775800, 9223372036854775807, 3) AS s(i) WHERE i > (SELECT max(id) FROM c)
SELECT day::DATE AS day, count(id) AS n FROM generate_series((SELECT min(d) FROM c), (SELECT max(d) FROM c), INTERVAL 1 DAY) AS s(day) LEFT JOIN c ON d = day GROUP BY ALL
SELECT m FROM range(TIMESTAMPTZ '2027-03-28 10:00:00', '2025-03-28 10:00:00', -INTERVAL 3 MONTH) AS s(m) WHERE EXISTS (FROM c)
SELECT sum(i) AS s, count(DISTINCT i % 1000) AS n FROM range(1000000) AS r(i) ANTI JOIN c ON i = id
FROM (VALUES (1, 'a', DATE '2020-01-01'), (2.5, NULL, '2020-01-02')) WHERE col0 < (SELECT count(*) FROM c)
SELECT id FROM c WHERE j IN (VALUES (1), (2), (30)) UNION ALL VALUES (3000000000)

-- JSON.
SELECT doc ->> '$' AS a, doc ->> '$[1]' AS b, doc ->> -1 AS c, doc ->> '$[#-2]' AS d, doc ->> 99 AS e, doc ->> '0' AS f, json_extract(doc, '$[#-1]') AS g FROM (SELECT '[1e21, 1e20,1.5E21,1e-6,1e-7,-0.0,1e999,18446744073709551616,0.10000000000000000001,1e-999,123456789012345678901234.5,' || id || ',[ ],{ },true,false,null,-0,"\u007f\u001f\b\f\n\r\t\"\\\/\ud83d\ude00"]' AS doc FROM c)
SELECT doc ->> 'a.b' AS a, doc ->> '$."a.b"' AS b, doc ->> 'k' AS c, doc ->> '$.c[0]' AS d, doc ->> '$.o.é' AS e, doc ->> 'n' IS NULL AS f, json_extract(doc, 'n') AS g, doc ->> 'k' || 'x' = '1x' AS h, doc -> 'o' ->> 'l' AS i, (doc ->> 'c')::INTEGER + 1 AS j FROM (SELECT ' {"a.b": "\\", "k" : 1 , "k": 2, "c": ' || j || ', "n": null, "o": {"l": ["]", {"}": 1}], "\u00e9": "x"}} ' AS doc FROM c)

-- An order before a join decides nothing here.
SELECT j, any_value(j + 1) AS one FROM (SELECT k FROM c ORDER BY id) JOIN b USING (k) GROUP BY j
SELECT count(*) AS n FROM (FROM range(3), c LIMIT 7)
-- The words belong to the outer call.
SELECT id, last_value(1 + nullif(j, 3) IGNORE NULLS) OVER (ORDER BY id) AS filled, lag(abs(k) RESPECT NULLS) OVER (ORDER BY id) AS before FROM c
