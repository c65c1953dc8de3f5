"""dbt's own suite for adapters. Only `QUICK` runs, unless `python/test --dbt` has `--long`.

Every case is found in the package, so none is left out unless it is named here with its reason.
"""

import fnmatch
import importlib
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import dbt.tests.adapter
import duckdb
import pytest
import sqlparse
from dbt.tests.adapter.basic import expected_catalog as catalogs
from harness import Cluster

from dbt.adapters.lazyjoin.adapter import LazyjoinAdapter

SUITE = Path(dbt.tests.adapter.__path__[0])
QUICK = ["GenericTests", "SingularTestsEphemeral", "Incremental"]
# Each is still run, and must fail.
DOES_NOT_APPLY = {
    "a view is stored as a table": [
        "basic_SimpleMaterializations.*",
        "dbt_clone_Clone*.test_can_clone_false",
        "simple_seed_*.test_simple_seed_full_refresh_flag",
        "simple_seed_SeedConfigFullRefreshOn.*",
    ],
    "constraints are not enforced": ["constraints_*Rollback.*", "constraints_*_ddl"],
    "there are no sessions": ["constraints_*SqlHeader.*"],
    "there are no grants": ["grants_*"],
    "tables have no comments": ["persist_docs_*"],
    "there are no Python models": ["python_model_*"],
    "there are no clones": ["dbt_clone_CloneSameSourceAndTarget.*"],
    "there is no ALTER TABLE": [
        "hooks_PrePostModelHooksOn*",
        "hooks_PrePostSnapshotHooks*",
    ],
    "the SQL has no arrays, and replaces only by a constant": [
        "utils_Array*",
        "utils_Listagg.*",
        "utils_Replace.*",
    ],
    "it expects PostgreSQL's profile, VACUUM, DDL or errors": [
        "hooks_HookRefs.*",
        "hooks_PrePostModelHooks.*",
        "hooks_PrePostModelHooksInConfig*",
        "hooks_PrePostRunHooks.*",
        "ephemeral_EphemeralMulti.*",
        "ephemeral_EphemeralNested.*",
        "dbt_show_ShowDoesNotHandleDoubleLimit.*",
        "simple_seed_SeedWithWrongDelimiter.*",
    ],
    "it expects the message for custom strategies, which are refused": ["*BadStrategy.*"],
    "it needs a later dbt": ["empty_*.test_seed_empty_*", "empty_*.test_build_empty_with_seed"],
}
# These have no project of their own, or are for adapters that have made another choice.
NO_CASES = [
    "basic_GetCatalogForSingleRelation",
    "caching_CachingTest",
    "constraints_ConstraintsColumnsEqual",
    "constraints_ContractSqlHeader",
    "dbt_clone_ClonePossible",
    "utils_ArrayUtils",
    "utils_CurrentTimestampNaive",
    "utils_DataTypeMacro",
    "utils_EscapeSingleQuotesBackslash",
]
# The suite is written for PostgreSQL, and leaves it to each adapter to put in its own SQL.
OUR_SQL = {
    ":00-0'": ":00+00'",
    "{database}.": "",
    '"lazyjoin".': "",
    " lazyjoin.": " ",
    "{{target.database}}.": "",
    "target.type == 'postgres'": "target.type == 'lazyjoin'",
    "'09/01/2023'": "'2023-09-01'",
    "'09/12/2023'": "'2023-09-12'",
    "type: timestamp without time zone": "type: TIMESTAMP",
    **{f" type: {it}\n": f" type: {it.upper()}\n" for it in ["boolean", "date", "integer", "text"]},
}

_NEW_COLUMN = re.compile(r"alter table (\S+)\s+add column (\w+) (\S+)(?: default (.+?))?;?")
_DEFINITION = re.compile(r"(?is)\s*create table\s+([^\s(]+)\s*(\(.*\))\s*;?\s*")


def in_our_sql(text: str) -> str:
    for theirs, ours in OUR_SQL.items():
        text = text.replace(theirs, ours)
    return text


@pytest.fixture(scope="class")
def project(project_setup: Any, project_files: None, request: pytest.FixtureRequest) -> Any:
    """A case's files lie in the suite, and not beside this one."""
    project_setup.test_dir = request.cls.folder
    project_setup.test_data_dir = request.cls.folder / "data"
    return project_setup


@pytest.fixture(scope="class")
def logs_dir(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("DBT_LOG_PATH", folder := str(tmp_path_factory.mktemp("logs")))
        yield folder


@pytest.fixture(scope="module", autouse=True)
def scripts() -> Iterator[None]:
    """The suite's own scripts define and alter tables, and one takes rows to have an order."""

    def run(adapter: LazyjoinAdapter, script: str, fetch: str | None, _: object) -> Any:
        rows: list[Any] = []
        for statement in sqlparse.split(in_our_sql(script)):
            if statement.startswith("drop schema"):
                adapter.drop_schema(adapter.Relation.create("lazyjoin", statement.split()[-2]))
                continue
            if statement.startswith("select id, test_scd_id, test_valid_to"):
                statement += " order by id, test_valid_to"
            if found := _NEW_COLUMN.fullmatch(statement):
                table, column, kind, value = found.groups("null")
                query = f"select *, {value}::{kind} as {column} from {table}"
                statement = f"create or replace table {table} as {query}"
            if found := _DEFINITION.fullmatch(sqlparse.format(statement, strip_comments=True)):
                columns = duckdb.connect().execute(f"CREATE TABLE t {found[2]}; DESCRIBE t")
                nulls = ", ".join(f'null::{it[1]} as "{it[0]}"' for it in columns.fetchall())
                statement = f"create table {found[1]} as select {nulls} where false"
            rows = [tuple(it) for it in adapter.execute(statement, fetch=True)[1]]
        return rows if fetch != "one" else next(iter(rows), None)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(LazyjoinAdapter, "run_sql_for_tests", run, raising=False)
        yield


class OurCluster:
    @pytest.fixture(scope="class")
    def dbt_profile_target(self, cluster: Cluster) -> dict[str, Any]:
        where = {"coordinators": cluster.addresses, "keys": str(cluster.keys)}
        return {"type": "lazyjoin", "threads": 4, **where}


class OurCatalog:
    @pytest.fixture(scope="class")
    def expected_catalog(self, project: Any) -> Any:
        is_plain = "Generate" in type(self).__name__
        catalog = (
            catalogs.base_expected_catalog if is_plain else catalogs.expected_references_catalog
        )
        types = {"id_type": "INTEGER", "text_type": "TEXT", "time_type": "TIMESTAMP"}
        types |= {} if is_plain else {"bigint_type": "BIGINT"}
        kinds = {"view_type": "table", "table_type": "table"}
        return catalog(project, role=None, model_stats=catalogs.no_stats(), **types, **kinds)


class OurTypes:
    """What the suite lets each adapter say of its types."""

    @pytest.fixture
    def int_type(self) -> str:
        return "INTEGER"

    @pytest.fixture
    def data_types(self) -> list[list[str]]:
        """A value, its type in a contract, and its type in an error."""
        values = {"INTEGER": "1", "TEXT": "'1'", "BOOLEAN": "true", "DECIMAL(2,1)": "1.5"}
        values |= {it: f"{it} '2013-11-03 00:00:00'" for it in ["TIMESTAMP", "TIMESTAMPTZ"]}
        return [[value, name, name] for name, value in values.items()]


class OurFixtures:
    @pytest.fixture
    def data_types(self) -> list[list[str]]:
        """A value in SQL, and in a unit test's YAML."""
        moment = "2013-11-03 00:00:00"
        return [
            *(["1", "1"], ["'1'", "1"], ["true", "true"], ["1::numeric", "1"]),
            *(["DATE '2020-01-02'", "2020-01-02"], [f"TIMESTAMP '{moment}'", moment]),
            [f"TIMESTAMPTZ '{moment}+00'", f"{moment}+00"],
        ]


class OurClock:
    @pytest.fixture(scope="class")
    def expected_sql(self) -> None:
        return None

    @pytest.fixture(scope="class")
    def expected_schema(self) -> dict[str, str]:
        older = ["current_timestamp_in_utc_backcompat", "current_timestamp_backcompat"]
        return {"current_timestamp": "TIMESTAMPTZ"} | dict.fromkeys(older, "TIMESTAMP")


OURS = {
    "*": OurCluster,
    "basic_DocsGen*": OurCatalog,
    "constraints_*ColumnsEqual": OurTypes,
    "unit_testing_UnitTestingTypes": OurFixtures,
    "utils_CurrentTimestamps": OurClock,
}


def cases() -> Iterator[tuple[str, type, Path]]:
    for file in sorted(SUITE.rglob("*.py")):
        parts = file.relative_to(SUITE).with_suffix("").parts
        module = importlib.import_module(".".join(["dbt.tests.adapter", *parts]))
        for name, value in list(vars(module).items()):
            if isinstance(value, str):
                setattr(module, name, in_our_sql(value))
            elif name.startswith("Base") and value.__module__ == module.__name__:
                yield f"{parts[0]}_{name.removeprefix('Base')}", value, file.parent


@pytest.fixture(autouse=True)
def what_does_not_apply(request: pytest.FixtureRequest) -> None:
    name = f"{request.cls.__name__.removeprefix('Test_')}.{request.node.name}"
    for reason, patterns in DOES_NOT_APPLY.items():
        if any(fnmatch.fnmatch(name, it) for it in patterns):
            request.applymarker(pytest.mark.xfail(reason=reason, strict=True))


for name, base, folder in cases():
    is_wanted = os.environ.get("LAZYJOIN_DBT_LONG") or name.removeprefix("basic_") in QUICK
    if is_wanted and name not in NO_CASES and folder != SUITE:
        ours = [it for pattern, it in OURS.items() if fnmatch.fnmatch(name, pattern)]
        globals()[f"Test_{name}"] = type(f"Test_{name}", (*ours, base), {"folder": folder})
