"""The values on which engines tend to differ, as SQL, and rows made of them."""

from pyspark.sql import DataFrame, SparkSession

ROWS = 60


def casts(kind: str, *texts: str) -> list[str]:
    return [f"cast('{text}' AS {kind})" for text in texts]


FLOATS = ("0.0", "-0.0", "NaN", "Infinity", "-Infinity", "0.1", "1e-40", "16777217", "3.4e38")
TIMES = ("0001-01-02", "1582-10-04 23:59:59", "1883-11-18 12:00:01", "1969-12-31 23:59:59.999999")
TIMES += ("2026-11-01 01:30:00", "2026-03-08 02:30:00", "2262-04-12", "9999-12-31")
VALUES = {
    "flag": ["true", "false"],
    "tiny": casts("tinyint", "-128", "-1", "0", "1", "127"),
    "small": casts("smallint", "-32768", "-1", "0", "1", "127", "32767"),
    "whole": casts("int", "-2147483648", "-1", "0", "1", "127", "16777217", "2147483647"),
    "big": casts("bigint", str(-(2**63)), "-1", "0", "1", "127", str(2**53 + 1), str(2**63 - 1)),
    "single": casts("float", *FLOATS),
    "twice": casts("double", *FLOATS, "1.7e308", "4.9e-324"),
    "cents": casts("decimal(9, 2)", "-9999999.99", "-1", "0", "0.01", "1", "1.5", "127"),
    "fine": casts("decimal(18, 6)", "-1", "0", "0.000001", "1", "1.5", "999999999999.999999"),
    "huge": casts("decimal(38, 0)", "-" + "9" * 38, "0", "1", "127", str(2**63), "9" * 38),
    "word": [*casts("string", "", " ", "a", "A", "a ", "é", "é", "ß", "😀", "\uffff", "1", "%_"),
             r"'it\'s, (a=b'", r"'a\\b'", r"'a\nb'", r"'\0'"],
    "bytes": ["X''", "X'00'", "X'61'", "X'ff'", "X'ff00'"],
    "day": casts("date", *(text[:10] for text in TIMES), "1500-02-28"),
    "instant": casts("timestamp", *TIMES),
    "wall": casts("timestamp_ntz", *TIMES),
    "list": ["array(1, NULL)", "cast(array() AS array<int>)"],
    "pairs": ["map('a', array(1.5d))", "map('b', NULL)"],
    "record": ["named_struct('n', 1, 'w', 'a')", "named_struct('n', NULL, 'w', NULL)"],
}  # fmt: skip

NESTED_NULLS = """array(1, NULL, 3) AS size, map('a', 1.5d, 'b', NULL) AS prices,
    named_struct('n', int(NULL), 'flags', array(true, NULL)) AS box"""
# These read a member of a nested value without asking whether it is null.
USES_OF_NESTED_NULLS = """map_from_arrays(array('w', 'h', 'd'), size), to_xml(box),
    to_xml(named_struct('size', size, 'prices', prices)), map_from_arrays(array(1, 2), box.flags)"""


def frame(spark: SparkSession, salt: int) -> DataFrame:
    """Each column takes its values, and null, in an order of its own."""
    columns = [
        f"get(array({', '.join(values)}), pmod(hash(id, {salt}, '{name}'), {len(values) + 1})) AS {name}"
        for name, values in VALUES.items()
    ]
    return spark.range(0, ROWS, 1, 2).selectExpr(*columns)
