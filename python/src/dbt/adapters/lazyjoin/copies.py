"""Gives a table other columns and a night's rows in one commit, by way of a copy."""

import secrets
from collections.abc import Callable
from dataclasses import replace

from dbt.adapters.lazyjoin.attempts import WRITE
from dbt.adapters.lazyjoin.fitting import Fit
from dbt.adapters.lazyjoin.names import LazyjoinRelation
from dbt.adapters.lazyjoin.session import Session

_COPY = "__dbt_tmp_"


def change_copy(
    session: Session,
    table: LazyjoinRelation,
    fit: Fit,
    select: str,
    change: Callable[[LazyjoinRelation], object],
) -> None:
    """`change` writes the rows of `select` to the copy."""
    before = session.client.describe(table.table_name)
    copy = _beside(table, before.version)
    kept = {it.name for it in fit.wanted}
    partition_by = [it for it in before.partition_columns if it in kept] or None
    to_copy = {"into": copy.table_name, "partition_by": partition_by}
    try:
        session.write(fit.no_rows(table.render(), select), **to_copy)
        session.write(fit.old_rows(table.render()), append=True, **to_copy)
        change(copy)
        partition_by = list(session.client.describe(copy.table_name).partition_columns) or None
        # It reads the table, so that it fails if a rival commits first.
        whole = f"from {copy.render()} where not exists (from {table.render()} where false)"
        to_table = {"into": before.name, "partition_by": partition_by, "replace": True}
        session.next_step = WRITE
        session.write(whole, **to_table, replaces_version=before.version, losses_max=0)
    finally:
        session.drop(copy.table_name)


def convert_rows(
    session: Session, table: LazyjoinRelation, fit: Fit, select: str
) -> LazyjoinRelation:
    """Stores the rows of `select` in the table's types. The next commit outdates them."""
    rows = _beside(table, session.client.describe(table.table_name).version)
    session.write(fit.no_rows(table.render(), select), into=rows.table_name)
    session.write(fit.new_rows(select), into=rows.table_name, append=True)
    return rows


def drop_outdated(session: Session, table: str) -> None:
    """Those of killed runs. A live run would not publish the copy of an earlier version either."""
    versions = {it.name: it.version for it in session.client.tables()}
    for name in versions:
        if name.startswith(table + _COPY) and not name.startswith(
            f"{table}{_COPY}{versions.get(table)}"
        ):
            session.drop(name)


def _beside(table: LazyjoinRelation, version: str) -> LazyjoinRelation:
    name = f"{table.identifier}{_COPY}{version}_{secrets.token_hex(4)}"
    return replace(table, path=replace(table.path, identifier=name))
