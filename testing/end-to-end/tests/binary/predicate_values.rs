//! Casts and functions give the very values that DuckDB gives, on values chosen to be awkward.
//!
//! DuckDB stores its answer to each expression beside the operands. A join then keeps the rows in
//! which lazyjoin's answer is another, and there must be none.

use crate::harness::{Shell, in_parallel};

const NUMBERS: &str = "1e3|1.5|2.5|-2.5|.5|5.|.|+5|- 5|1_000|1__0|_1|1_|1.0_1|1e1_0|0x1F|0X1f|-0x1|\
    0b11|0x|0x_1|0x1_f|0x+1|0xFF|1e|1e+|1e-1|5e-1|15e-1|1.e1|.e1|1E2| 1 |\t1|1 2||-|+|007|1e30|0e99|\
    1e-99|0.49999|1,0|inf|-Infinity|nan|infinit|1e400|1e-400|1e39|1d|-0|-0.4|1.2345|1.235|127.4|\
    127.5|1e1.5|9223372036854775807|9223372036854775808|-9223372036854775808|16777217|\
    18446744073709551615|9999999.995|0.1234567890123456789|t|T|true|FALSE|y|n|yes|no|on|off|1|0|\
    tr|01| true";
const TIMES: &str = "2020-1-2|2020/1/2|2020 1 2|2020.1.2|2020-1/2|20200102|20-1-2|1-1-2|02020-01-02|\
    12020-01-02|-2020-01-02|+2020-01-02|0000-01-01|2020-01-02 (BC)|2020-02-29|2100-02-29|2020-13-01|\
    2020-001-02|2020-01-023|2020-01-02x|2020-01-02T| 2020-01-02|2020-01-02 3|2020-01-02 03:|\
    2020-01-02 3:4|2020-01-02 03:04:|2020-01-02  3:4:5|2020-01-02t03:04:05|2020-01-02T03:04:05Z|\
    2020-01-02T03:04:05z|2020-01-02 03:04:05.|1969-01-02 03:04:05.1234569|2020-01-02 24:00:00|\
    2020-01-02 24:00:01|2020-01-02 23:59:60|2020-01-02 23:04:05-02|2020-01-02 03:04:05+0230|\
    2020-01-02 03:04:05+02:30:10|2020-01-02 03:04:05+2|2020-01-02 03:04+02|2020-01-02 03:04:05 UTC|\
    2020-01-02 030405|2020-01-02Z|epoch|infinity|-infinity|2020-01|300000-01-01|3:4|003:04:05|\
    03:04:05.1234569|24:00:00|24:00:01|03:04:05+02|03:04:05 x|3:04 PM";
const WORDS: &str = "İstanbul|ISTANBUL|straße|ΟΔΟΣ|οδος|ǅ|ſ|K|a%b|a_b|abab|aab|\u{a0} a\t \u{3000}";

const EXPRESSIONS: &str = r"TRY_CAST(s AS TINYINT);TRY_CAST(s AS INT);TRY_CAST(s AS BIGINT);TRY_CAST(s AS UBIGINT)
TRY_CAST(s AS DECIMAL(9, 2));TRY_CAST(s AS DECIMAL(38, 10));TRY_CAST(s AS FLOAT);TRY_CAST(s AS DOUBLE)
TRY_CAST(s AS BOOLEAN);TRY_CAST(s AS DATE);TRY_CAST(s AS TIMESTAMPTZ);TRY_CAST(s AS TIME)
TRY_CAST(s AS DATE)::VARCHAR;day::VARCHAR;year(day) * 10000 + week(day) * 100 + dayofweek(day)
TRY_CAST(g AS FLOAT);TRY_CAST(g AS BIGINT);TRY_CAST(g AS UBIGINT);TRY_CAST(g AS DECIMAL(18, 2))
TRY_CAST(f AS INT);TRY_CAST(f AS DECIMAL(9, 3));round(g) + floor(g) - ceil(f);g % 3;f / 3 + d
floor(d)::VARCHAR || ceil(d)::VARCHAR || round(d)::VARCHAR || abs(d)::VARCHAR
(d * 1.50)::VARCHAR || (d % 0.7)::VARCHAR || (d + 0.00001)::VARCHAR || (-d)::VARCHAR;d / 7
TRY_CAST(d AS TINYINT);TRY_CAST(d AS DECIMAL(4, 1));d::DOUBLE;d::FLOAT;wide::DOUBLE;wide::FLOAT
lower(s);upper(s);trim(s);substring(s, id % 9 - 4, id % 7 - 3);substring(s, id % 9 - 4)
s ILIKE 'i%';s ILIKE '%Σ' OR s ILIKE 's' OR s ILIKE 'k' OR s ILIKE '%SS_'
s LIKE '%a_' OR s LIKE '_%0_-%_2' OR s LIKE '%ab%ab' OR s LIKE '1%%_1%';s ILIKE 'A!%_' ESCAPE '!'
b = '\x00' OR b IN ('a\x5Cb', x'ff');id::FLOAT / 7 < d";

/// Text that DuckDB reads in its own way. None of it names a zone other than UTC.
const ODD_TEXTS: &str = "1530|235959|2027/01/01|20270101|2027-01-01 10:00|off|1e2.|1e2. |+-2|nan(x)|\
    0x1F |-0.0|-0 |2020-01-02 |2020-01-02\t3:04|2020-01-02 3:04\t|2020-01-02 3:+02|3:04Z|3:04 |\
    2020-01-02 3:04 UTC|2020-01-02 03:04:05+02|2020-01-02 03:04:05-02:|03:04:05 +02|03:04:05+16|\
    03:04:05 UTC|920210-01-02 3:04|inf|-infinity |a";

const TYPED_COLUMNS: [&str; 12] = [
    "day DATE 2020-01-02|2020-01-31|2021-01-03|0001-01-01|280000-03-01|infinity|-infinity",
    "stamp TIMESTAMP 2020-01-02 03:04:05|2020-03-31|280000-01-31 01:02:03|infinity|-infinity",
    "instant TIMESTAMPTZ 2020-01-02 01:04:05|2020-03-01|2020-03-30 12:00:00|infinity",
    "nanos TIMESTAMP_NS 2020-01-02 00:00:00.0000005|1969-01-02 00:00:00.0000005|-infinity",
    "clock TIME 03:04:05|24:00:00",
    "n BIGINT 0|1|-3|16777217|9007199254740992|9007199254740993",
    "d DECIMAL(9,2) 0.1|2.5",
    "fraction DECIMAL(3,3) 0.5",
    "uuid UUID a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|00000000-0000-0000-0000-000000000017",
    "flag BOOLEAN true|false",
    r#"document JSON 5|"5"|null"#,
    "zoned TIMETZ 08:00:00+00|10:00:00+00",
];

const TYPED_EXPRESSIONS: &str = "TRY_CAST(s AS TIMESTAMP);TRY_CAST(s AS TIMESTAMPTZ);TRY_CAST(s AS DATE)
TRY_CAST(s AS TIME);TRY_CAST(s AS BOOLEAN);TRY_CAST(s AS INT);TRY_CAST(s AS UBIGINT);TRY_CAST(s AS DOUBLE)
TRY_CAST(day AS TIMESTAMP);stamp::DATE;instant::DATE;nanos::DATE;TRY_CAST(stamp AS TIME)
nanos::TIMESTAMP;TRY_CAST(nanos AS TIME);day < TIMESTAMP 'infinity';stamp < DATE 'infinity'
year(day) + quarter(day) + month(day) + day(day);week(day) * 1000 + dayofyear(day) + dayofweek(day)
hour(day);hour(stamp) * 3600 + minute(stamp) * 60 + second(stamp);year(nanos);hour(clock)
day + 1;day - 31;day + INTERVAL 1 MONTH;nanos + INTERVAL 1 DAY;stamp - INTERVAL '1 month 1.5 hours'
instant + INTERVAL '1 month -25 hours';instant - INTERVAL '1 month 1 day 1 hour'
stamp = '2020-01-02 03:04:05+02';instant = '2020-01-02 03:04:05+02';clock = '03:04:05.0000001'
stamp = TIMESTAMP '2020-01-02 03:04:05+02';stamp > TIMESTAMPTZ '2020-01-02 03:04:05+02'
n BETWEEN '0.4' AND 2.5;d BETWEEN '0.101' AND 2.5001;n BETWEEN 9007199254740993 AND 1e30
day BETWEEN '2020-01-02 03:04:05' AND TIMESTAMP '2021-01-01';floor(n) = '1.4';ceil(n)
uuid = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11';uuid < '{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}'
uuid::VARCHAR;fraction::DECIMAL(4, 3)::VARCHAR
(-fraction)::VARCHAR;.5::VARCHAR;floor(n)::VARCHAR;floor(abs(n)::UBIGINT)::VARCHAR
document = '5';TRY_CAST(document::VARCHAR AS INT);TRY_CAST(trim(document) AS INT);zoned > '09:00:00'";

#[test]
fn every_cast_and_function_gives_the_value_that_duckdb_gives() {
    let operands = format!(
        r"CREATE TABLE texts AS SELECT unnest(string_split('{NUMBERS}|{TIMES}|{WORDS}', '|')) AS s
            UNION ALL SELECT chr(i::INT) FROM range(1, 12289) t(i)
            UNION ALL SELECT ((i - 1000) * 0.005)::TEXT FROM range(2000) t(i);
        CREATE TABLE operands AS SELECT s, row_number() OVER () AS id, TRY_CAST(s AS DOUBLE) AS g,
            TRY_CAST(s AS FLOAT) AS f, TRY_CAST(s AS DECIMAL(12, 3)) AS d,
            (hash(id)::DECIMAL(24, 0) * 0.0000000001)::DECIMAL(30, 10) AS wide,
            DATE '1970-01-01' + (id * 307 - 1000000)::INT AS day,
            ['\x00', '\x5Cx00', 'a\x5Cb', '\xFF'][id % 4 + 1]::BLOB AS b FROM texts"
    );
    assert_same_values(&operands, EXPRESSIONS);
}

#[test]
fn every_letter_has_the_cases_that_it_has_in_duckdb() {
    let operands = "CREATE TABLE operands AS
        SELECT i // 64 AS id, string_agg(chr(i::INT), '' ORDER BY i) AS s FROM range(1, 131072) t(i)
        WHERE i NOT BETWEEN 55296 AND 57343 GROUP BY ALL";
    assert_same_values(operands, "lower(s);upper(s)");
}

#[test]
fn infinities_zones_bounds_and_uuids_mean_what_they_do_in_duckdb() {
    assert_same_values(&typed_operands(), TYPED_EXPRESSIONS);
}

#[test]
fn what_would_differ_from_duckdb_is_refused() {
    let shell = Shell::empty();
    shell.sql(&format!("{}; COPY operands TO 'all.parquet'", typed_operands()));
    let cases = [
        ("stamp + INTERVAL 1.5 HOUR > day", "not supported"),
        ("stamp + INTERVAL '1.55 months' > day", "not supported"),
        ("stamp + INTERVAL '1.0000007 seconds' > day", "not supported"),
        ("stamp - day > INTERVAL 1 DAY", "out of range"),
        ("TRY_CAST(instant AS TIME) IS NULL", "cannot be cast to a time"),
        ("TRY_CAST('2020-01-02 3:04 CET' AS TIMESTAMPTZ) IS NULL", "the zone of"),
        ("n < 170141183460469231731687303715884105727", "not supported"),
        ("s ILIKE 'ax%' ESCAPE 'X'", "not supported"),
        ("flag = flag IN (false)", "not supported"),
        ("'2020-01-02 03:04:05+02' IN (instant, nanos)", "could be either"),
        ("TRY_CAST(document AS INT) = 5", "only to VARCHAR"),
        ("TRY_CAST(coalesce(document, '0') AS INT) = 5", "only to VARCHAR"),
        ("zoned = '10:00:00+02'", "has an offset"),
    ];
    in_parallel(&cases, |(predicate, words)| {
        let join = "join all.parquet all.parquet --on id --how semi --into out";
        shell.fails(&format!("{join} --left-where `{predicate}`"), 2, &[words]);
    });
}

/// The statement for a table in which each column takes its values in turn.
fn typed_operands() -> String {
    let texts = format!("s VARCHAR {ODD_TEXTS}");
    let columns = TYPED_COLUMNS.into_iter().chain([texts.as_str()]).map(|column| {
        let [name, kind, values] = Vec::from_iter(column.splitn(3, ' ')).try_into().unwrap();
        let count = values.split('|').count();
        format!("string_split('{values}', '|')[id % {count} + 1]::{kind} AS {name}")
    });
    let columns = Vec::from_iter(columns).join(", ");
    format!(
        "SET TimeZone = 'UTC'; CREATE TABLE operands AS SELECT id, {columns} FROM range(420) t(id)"
    )
}

/// `operands` makes the table of that name, which has the columns `id` and `s` among others.
fn assert_same_values(operands: &str, expressions: &str) {
    let shell = Shell::empty();
    let expressions = Vec::from_iter(expressions.split([';', '\n']).enumerate());
    let answers = expressions.iter().map(|(number, it)| format!("{it} AS answer{number}"));
    shell.sql(&format!(
        "SET TimeZone = 'UTC'; {operands}; COPY (SELECT *, {} FROM operands) TO 'all.parquet'",
        Vec::from_iter(answers).join(", ")
    ));
    in_parallel(&expressions, |(number, expression)| {
        shell.ok(&format!(
            "join all.parquet all.parquet --on id --how semi --select id,s --threads 1 \
                         --into out/number={number} \
                         --left-where `({expression}) IS DISTINCT FROM answer{number}`"
        ));
    });
    let wrong =
        shell.sql("SELECT number, count(*), list(s)[:12]::TEXT FROM 'out/*/*.parquet' GROUP BY 1");
    let explain = |row: &Vec<String>| {
        let expression = expressions[row[0].parse::<usize>().unwrap()].1;
        format!("`{expression}` differs in {} rows, such as {}\n", row[1], row[2])
    };
    assert!(wrong.is_empty(), "{}", String::from_iter(wrong.iter().map(explain)));
}
