"""Seeds as people and spreadsheets save them."""

from datetime import datetime
from decimal import Decimal
from pathlib import Path

import pytest
from dbt_common.exceptions import DbtRuntimeError
from project import Project

from dbt.adapters.lazyjoin import seeds


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            "\ufeff\r\nzone; rate ;\r\n1;12.50;\r\n \r\n2;-7;\r\n\r\n",
            {"zone": [1, 2], "rate": [12.5, -7]},
        ),
        ("a;b\n;\n1;null\n", {"a": [None, 1], "b": [None, None]}),
        (
            "phone;share;zip;price\n+4712;12%;0150;$5\n",
            {"phone": ["+4712"], "share": ["12%"], "zip": ["0150"], "price": ["$5"]},
        ),
        ('note;n\n"two\r\nlines";.5\n', {"note": ["two\r\nlines"], "n": [0.5]}),
        ("box;bay\n22T10;2E10\n42T11;15\n", {"box": ["22T10", "42T11"], "bay": ["2E10", "15"]}),
        (
            "sum;id\n12345678901234567.89;340434161094022115\n1;NaN\n",
            {"sum": [Decimal("12345678901234567.89"), 1], "id": ["340434161094022115", "NaN"]},
        ),
        ("x\n1.000000000000000056e-01\n1e5\n0.50000000000000000000\n", {"x": [0.1, 1e5, 0.5]}),
        (
            f"a;b;c\n{10**30 + 1};{10**40};1e+999\n",
            {"a": [10**30 + 1], "b": [str(10**40)], "c": ["1e+999"]},
        ),
        (
            "a;b\n2027-01-02T03:04:05.123456;2027-01-02T03:04:05.123456789\n;\n",
            {
                "a": [datetime.fromisoformat("2027-01-02T03:04:05.123456"), None],
                "b": ["2027-01-02T03:04:05.123456789", None],
            },
        ),
        ("zone;rate\n1;3\n2;12,50\n", "line 3 .* `12,50` for `rate`"),
        ("zone,rate\n1,3\n", "set `delimiter`"),
        ("zone;rate\n1\n", "line 2 .* 1 values"),
        ("Rates;\nzone;rate\n1;3\n", "column 2 .* no name"),
        ('zone;note\n1;"open\n2;x\n', "line 3"),
    ],
)
def test_a_seed_is_read_rightly_or_refused(tmp_path: Path, text: str, expected: object) -> None:
    (file := tmp_path / "rates.csv").write_bytes(text.encode())
    if isinstance(expected, str):
        with pytest.raises(DbtRuntimeError, match=expected):
            seeds.read(file, ";", [])
    else:
        assert seeds.read(file, ";", []).to_pydict() == expected


def test_a_seed_has_its_types_and_partitions(project: Project) -> None:
    config = "{delimiter: ';', partition_by: zone, column_types: {RATE: text, zip: integer}}"
    project.write("seeds/rates.yml", f"seeds: [{{name: rates, config: {config}}}]")
    project.write("seeds/rates.csv", "rate;zip;zone\n12,50;0150;1\n\n")
    project.run("seed")
    assert project.rows("rates") == [("12,50", 150, 1)]
    assert project.client.describe(f"{project.schema}.rates").partition_columns == ("zone",)
