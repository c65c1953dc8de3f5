TRUE
NULL
id < 0
id >= 4096 AND id < 6144
id <= 4096 OR 8191 < id
NOT (id > 2047)
NOT (id <> 2048)
ID = '17'
id BETWEEN 2047.5 AND 2048
id NOT BETWEEN 5 AND 9000
id IN (3, 2048, 9999, -1)
id IN (3, NULL)
id NOT IN (3, NULL)
small NOT IN (1, 2, id)
small IS NULL
late IS NULL
late IS NOT NULL
NOT (late < 9000)
late > 9000 OR small = 1
NOT (late > 9000 AND small = 1)
late IS DISTINCT FROM NULL AND small IS NOT DISTINCT FROM 2
NULL = NULL OR coalesce(NULL, NULL) IS NULL AND id < 5
flag
NOT flag
flag IS NOT TRUE
flag = (id % 4 = 0)
huge > 9223372036854775807
huge < 5000 AND unsigned > 2147483647
-id * 2 + small > -100
id / 4 = 2.25
id / small > 1000
small <> 0 AND id // small % 3 = 1
small = 0 OR id % small = 0
CASE WHEN small = 0 THEN FALSE ELSE 100 // small < -40 END
CASE small WHEN 1 THEN 'one' WHEN 2 THEN text END LIKE '%n%'
100 // nullif(small, 0) = 50
coalesce(late, small, 7) = 7
price = 12.34
price * 1.1 - wide > 1.005
price % 2 < 0.05
wide < -12345678901234567890.5
abs(price) < 1 OR floor(price) = -3 OR ceil(price) = 7 OR round(price) = -20
round(ratio) = 3 OR floor(single) = 10 OR abs(small) = 3
ratio = 0
ratio > 1e9
NOT (ratio < 5000)
ratio IN (0, 2.5, CAST('NaN' AS DOUBLE))
single = 0.1
single * 2 > id / 6
CAST(ratio AS DOUBLE) < -1e300
TRY_CAST(ratio AS TINYINT) = 2
CAST(price AS INTEGER) = -3
price::DECIMAL(5, 1) = 12.4
CAST(id AS VARCHAR) LIKE '%77'
CAST(price AS TEXT) = '-0.50' OR CAST(day AS TEXT) = '2027-01-03' OR flag::TEXT || 'x' = 'x'
TRY_CAST(digits AS INTEGER) > 9000
CASE WHEN digits LIKE 'x%' THEN 0 ELSE CAST(digits AS BIGINT) END > 9000
text = 'it''s 5'
text > 'ü'
text IN ('', 'a_b 3')
text LIKE 'a_b%'
text LIKE 'a!_b%' ESCAPE '!'
text LIKE '%\%'
text NOT ILIKE 'ÜNÏ%'
lower(text) = 'ünï 1' OR upper(trim(text)) = 'PAD 4' OR length(text) = 0
substring(text, -3, 2) = ' 1' OR substring(text FROM 0 FOR 3) = 'a_' OR substr(text, 3, -1) = 'n'
starts_with(text, 'it') AND ends_with(text, '5') OR contains(text, 'b 99')
sorted >= 'row 06144' AND sorted < 'row 07'
bytes = 'a1'
uuid = '00000000-0000-0000-0000-000000000017'
day = DATE '2027-01-05'
day >= '2027-04-01'
day + 3 < DATE '2027-01-06' OR day - DATE '2027-01-01' = 50
day + INTERVAL 1 MONTH = DATE '2027-02-28'
day > TIMESTAMP '2027-03-01 00:00:01'
stamp < TIMESTAMP '2027-01-02 03:04:05.678'
stamp >= DATE '2027-03-01'
CAST(stamp AS DATE) = '2027-02-01'
stamp - INTERVAL '36 hours' < day - 1
stamp - day > INTERVAL 20 HOUR
millis <> stamp
nanos BETWEEN '2027-01-10' AND '2027-01-11 12:00:00'
instant < TIMESTAMPTZ '2027-01-02 03:00:00+02:00'
year(day) = 2027 AND month(day) = 2 AND day(stamp) = 3 AND hour(stamp) > 5
EXTRACT(DOW FROM day) = 0 AND EXTRACT(MINUTE FROM stamp) < 9
quarter(day) = 2 OR week(day) = 53 OR dayofyear(stamp) = 40 AND second(stamp) < 30
clock < TIME '01:30:00' OR CAST(stamp AS TIME) > '23:00:00'
list IS NULL AND record IS NOT NULL
"odd name" = 3
