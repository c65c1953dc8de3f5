"""The joins that `read_back.py` runs. Each result must read back as its inputs did, and some cases have further checks."""

import json
import subprocess
from dataclasses import dataclass, field
from typing import Callable

import pyarrow.parquet as pq

from .readers import geometries
from .tables import SPARKS


@dataclass
class Case:
    """A join on `k` with the suffixes `_l` and `_r`. A table may also be `NAME.out`, the exported result of a case."""

    name: str
    left: str
    right: str
    how: str = "inner"
    flags: tuple = ()
    on: str = "k"
    pairs: list | None = None
    """The row numbers in each row of the result. By default, rows match if their numbers are equal."""
    types: dict = field(default_factory=dict)
    """By column and reader, a part of the type that is expected in place of the input's."""
    key_from: str = "left"
    """The side whose type the key has."""
    numbered_by: tuple = ("n", "n")
    numbered_as: tuple = ("n_l", "n_r")
    """The columns with the row numbers, in the two tables and in the result."""
    unreadable: tuple = ()
    """The readers that are known not to support this result."""
    check: Callable | None = None
    """A further check, which is given the trial and the folder of the result."""
    refusal: str | None = None
    """If set, the join must fail with an error that contains this text."""


def encodings_in(folder):
    footers = [pq.read_metadata(path) for path in folder.glob("*.parquet")]
    chunks = [footer.row_group(group).column(at) for footer in footers for group in range(footer.num_row_groups) for at in range(footer.num_columns)]
    return {encoding for chunk in chunks for encoding in chunk.encodings}


PORTABLE = {"PLAIN", "RLE", "RLE_DICTIONARY", "DELTA_BINARY_PACKED", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"}


def has_each_portable_encoding(_, folder):
    assert encodings_in(folder) == PORTABLE, encodings_in(folder)


def has_split_floats(_, folder):
    assert encodings_in(folder) == PORTABLE | {"BYTE_STREAM_SPLIT"}, encodings_in(folder)


def geo_of(folder):
    return json.loads(pq.read_metadata(next(folder.glob("*.parquet"))).metadata[b"geo"])


def has_both_geometries(_, folder):
    frame, columns = geometries(folder), geo_of(folder)["columns"]
    assert (frame.geometry.name, frame.place_l.crs, frame.place_r.crs) == ("place_l", "EPSG:3857", "EPSG:4326")
    assert columns["place_l"]["geometry_types"] == ["Point", "Polygon"] and not any("bbox" in it for it in columns.values())
    assert columns["place_r"]["covering"]["bbox"]["xmin"] == ["bbox_r", "xmin"]
    assert list(geometries(folder, bbox=(35, 0, 45, 9)).k) == [4]


def has_no_covering(_, folder):
    assert geometries(folder).crs == "EPSG:3857" and "covering" not in geo_of(folder)["columns"]["place"]


def streams_its_legacy_input(trial, _):
    def by_row(columns):
        return {name: (kind, dict(zip(columns["n"][1], values))) for name, (kind, values) in columns.items()}

    for name in ["mixed_micros", "legacy_int96"]:
        trial.attach(name)
        assert by_row(trial.read("stream", name)) == by_row(trial.source("stream", name))
    assert "9999-12-31T00:00:00" in trial.cluster.run("head", trial.attach("spark_sentinel"))


def streams_its_left_input(trial, folder):
    left = next(case.left for case in CASES if case.name == folder.stem)
    assert trial.read("stream", left) == trial.read("pyarrow", left)


def streams_whole_intervals(trial, folder):
    columns = trial.stream(folder)
    assert sorted(map(tuple, columns["span"][1])) == [(months, 2, 3 * 10**9) for months in range(4)]


def is_refused_as_a_stream(trial, folder):
    done = subprocess.run([trial.cluster.binary, "head", folder.name], env=trial.cluster.env, capture_output=True, text=True)
    assert done.returncode == 2 and "column `wide` has 128-bit integers" in done.stderr, done
    assert "high" in trial.cluster.run("head", folder.name, "--column", "level")


SAME = [(n, n) for n in range(9)]
TWO_HUNDRED = [f"{letter}{n:02}" for letter in "ab" for n in range(100)]
WIDE_CODES = {"pyarrow": "indices=int16", "stream": "indices=int16", "pandas": f"category {TWO_HUNDRED}"}

CASES = [
    Case("legacy-int96", "legacy_int96", "more_keys", "full"),
    Case("legacy-millis-beside-proleptic", "legacy_millis", "proleptic_int96"),
    Case("legacy-in-some-files", "mixed_micros", "keys", "left", check=streams_its_legacy_input),
    Case("legacy-date-keys", "legacy_int96", "proleptic_micros", on="day", flags=("--right-where", "n < 9"), pairs=SAME),
    Case("legacy-timestamp-keys", "mixed_micros", "legacy_int96", on="at", pairs=[(n, n % 9) for n in range(45)]),
    Case("legacy-keys-to-pyarrow", "legacy_int96", "arrow_days", on="day=k", pairs=[(3, 0)], flags=("--select", "day,n_l,n_r")),
    Case("legacy-predicate", "mixed_micros", "keys", "left", ("--left-where", "day = DATE '1500-06-15' OR at = TIMESTAMP '1880-01-01'"), pairs=[(n, n if n < 9 else None) for n in range(45) if n % 9 in (3, 6)]),
    Case("legacy-bounds", "legacy_millis", "keys", flags=("--left-where", "day <= DATE '0001-01-02' OR day = DATE '1500-06-15'"), pairs=[(0, 0), (3, 3)]),
    Case("legacy-unknown-zone", "legacy_in_an_offset", "keys", refusal="column `at` has a timestamp before 1900 in Spark's legacy calendar"),
    Case("legacy-unknown-zone-left-out", "legacy_in_an_offset", "keys", flags=("--select", "k,n_l,n_r,day,days")),
    Case("legacy-dates-of-spark-2", "spark_2", "keys", flags=("--select", "k,n_l,n_r,day,days,wall")),
    Case("legacy-timestamps-of-spark-2", "spark_2", "keys", refusal="depends on the time zone of the reader"),
    Case("old-dates", "proleptic_int96", "keys"),
    Case("old-dates-beside-pandas", "proleptic_int96", "pandas_types"),
    Case("spark-types", "spark_types", "arrow_types", "full"),
    Case("spark-types-renamed", "spark_types", "spark3_types", flags=("--select", "features_r,wait_l,n_r,term_r,remarked_l,n_l")),
    Case("spark-types-again", "spark-types.out", "keys", numbered_by=("n_l", "n"), numbered_as=("n_l", "n")),
    Case("spark-types-beside-nanoseconds", "spark_types", "arrow_noted", "left"),
    Case("variants", "variants", "more_keys", "left"),
    Case("collated", "more_keys", "collated", "left"),
    Case("collated-key", "collated", "keys", on="city=label", refusal="not by a collation"),
    Case("collated-predicate", "collated", "keys", flags=("--left-where", "city = 'oslo'"), refusal="collated text cannot be compared"),
    Case("interval-key-to-number", "spark_types", "keys", on="wait=k", refusal="(interval day to second) to `k` (Int64)"),
    Case("interval-in-some-files", "intervals_and_numbers", "keys", refusal="column `wait` is"),
    Case("arrow-metadata-padded", "more_keys", "arrow_noted", "full", key_from="right"),
    Case("duckdb-types", "duck_types", "pandas_types", unreadable={"stream"}, check=streams_whole_intervals),
    Case("pandas-types", "pandas_types", "more_keys", "full"),
    Case("pandas-types-renamed", "pandas_types", "pandas_types", flags=("--select", "masked_r,n_l,n_r,tag_l,month_r,size_l")),
    Case("pandas-beside-spark", "spark_types", "pandas_types", "left"),
    Case("ordered", "more_keys", "ordered", "full"),
    Case("ordered-again", "ordered.out", "keys", numbered_by=("k", "n"), numbered_as=("k", "n"), pairs=SAME),
    Case("ordered-and-filtered", "ordered", "keys", flags=("--left-where", "level = 'high'"), pairs=[(0, 0), (4, 4), (5, 5)]),
    Case("ordered-subsets", "ordered_subsets", "keys"),
    Case("ordered-two-ways", "ordered_two_ways", "keys", refusal="column `level` is an ordered categorical"),
    Case("ordered-over-many-pages", "many_ordered", "many_keys"),
    Case("ordered-key", "ordered_keys", "level_names", "left", pairs=[(0, 1), (1, None), (2, 0)]),
    Case("two-hundred-categories", "hundreds", "two_hundred_keys", types={"code": WIDE_CODES}),
    Case("two-hundred-unknown-categories", "hundreds_in_plain_pages", "two_hundred_keys", types={"code": {"pyarrow": "indices=int32", "stream": "indices=int32", "pandas": "category"}}),
    Case("two-hundred-numeric-categories", "numeric_categories", "two_hundred_keys", types={"code": {"stream": "indices=int32"}}),
    Case("polars-types", "more_keys", "polars_types", "full"),
    Case("polars-128-bits", "polars_wide", "spark_types", "right", key_from="right", check=is_refused_as_a_stream),
    Case("polars-two-enums", "polars_two_enums", "keys", refusal="column `level` is"),
    Case("geometries", "places", "other_places", "left", check=has_both_geometries),
    Case("geometry-without-its-covering", "places", "keys", flags=("--select", "n_l,n_r,place"), check=has_no_covering),
    Case("geometries-in-two-systems", "places_in_two_systems", "keys", refusal="Pseudo-Mercator in some files and a geometry in WGS 84"),
    Case("decimal-keys", "coarse_and_huge", "fine", "left", pairs=[(0, 1), (1, None), (2, None), (3, None)]),
    Case("decimal-keys-right", "coarse_and_huge", "fine", "right", pairs=[(None, 0), (0, 1), (None, 2)], key_from="right"),
    Case("decimal-keys-full", "coarse", "fine", "full", pairs=[(None, 0), (0, 1), (1, 2), (2, None)], key_from="right"),
    Case("decimal-keys-too-large", "coarse_and_huge", "fine", "full", refusal="0.parquet`, column `k` has a value beyond the range"),
    Case("int96-key-of-9999", "spark_sentinel", "micro_keys", "full", pairs=[(0, 0), (1, 1), (2, None), (None, 2)], key_from="right"),
    Case("int96-key-to-nanoseconds", "nano_keys", "spark_sentinel", pairs=[(0, 1)]),
    Case("dictionary-offset-of-zero", "dremio", "keys", check=streams_its_left_input),
    Case("repeated-field-and-no-count", "early_rust", "keys", check=streams_its_left_input),
    Case("empty-and-typeless", "keys", "typeless", "left"),
    Case("encodings", "encodings", "encoding_keys", check=has_each_portable_encoding),
    Case("all-encodings", "encodings", "encoding_keys", flags=("--encodings", "all"), unreadable=SPARKS, check=has_split_floats),
]
