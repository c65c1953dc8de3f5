"""Runs dbt's statements through `lazyjoin.Client`, which holds no connection and no transaction."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import agate
from dbt.adapters.base import BaseConnectionManager
from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState
from dbt_common.clients.agate_helper import empty_table, table_from_data_flat
from dbt_common.exceptions import DbtDatabaseError

import lazyjoin
from dbt.adapters.lazyjoin.session import Session, logger
from dbt.adapters.lazyjoin.statements import Change, Create, Drop, Nothing, Query, classify


class LazyjoinConnections(BaseConnectionManager):
    TYPE = "lazyjoin"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state != ConnectionState.OPEN:
            connection.handle = Session(connection.credentials)
            connection.state = ConnectionState.OPEN
        return connection

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        logger.debug("{}", sql)
        try:
            yield
        except lazyjoin.LazyjoinError as error:
            raise DbtDatabaseError(str(error)) from error

    @contextmanager
    def session(self, purpose: str) -> Iterator[Session]:
        with self.exception_handler(purpose):
            yield self.get_thread_connection().handle

    def cancel_open(self) -> list[str]:
        with self.lock:
            opened = [it for it in self.thread_connections.values() if it.state == "open"]
        for connection in opened:
            connection.handle.cancel()
        return [it.name for it in opened if it.name]

    def begin(self) -> None:
        pass

    def commit(self) -> None:
        pass

    def execute(
        self, sql: str, auto_begin: bool = False, fetch: bool = False, limit: int | None = None
    ) -> tuple[AdapterResponse, agate.Table]:
        match classify(sql):
            case Create(table, query, replaces, may_exist):
                with self.session(f"look for {table}") as session:
                    table = session.spelling_of(table)
                with self.allowing("table_exists", may_exist):
                    return self.write(query, into=table, replace=replaces), empty_table()
            case Drop(table, may_be_absent):
                self.drop(table, may_be_absent)
            case Change():
                return self.write(sql), empty_table()
            case Query():
                sql = self._add_query_comment(sql)
                with self.session(sql) as session:
                    rows = session.query(sql).slice(0, limit or None)
                response = AdapterResponse("OK", rows_affected=rows.num_rows)
                return response, table_from_data_flat(rows.to_pylist(), rows.column_names)
            case Nothing():
                pass
        return AdapterResponse("OK"), empty_table()

    def write(self, sql: str, **options: Any) -> AdapterResponse:
        sql = self._add_query_comment(sql)
        with self.session(sql) as session:
            return respond(session.write(sql, **options))

    def drop(self, table: str, may_be_absent: bool) -> None:
        with (
            self.allowing("no_such_table", may_be_absent),
            self.session(f"drop {table}") as session,
        ):
            session.client.drop(session.spelling_of(table))

    @contextmanager
    def allowing(self, kind: str, is_allowed: bool = True) -> Iterator[None]:
        try:
            yield
        except DbtDatabaseError as error:
            if not is_allowed or getattr(error.__cause__, "kind", None) != kind:
                raise


def respond(summary: lazyjoin.Summary) -> AdapterResponse:
    for warning in summary.warnings:
        logger.warning(warning)
    refresh = ": ".join(filter(None, [summary.refresh, summary.refresh_reason]))
    rows = summary.rows if summary.changed_rows is None else summary.changed_rows
    message = f"{rows} rows" + (f", refresh {refresh}" if refresh else "")
    return AdapterResponse(message, summary.refresh or "OK", rows, summary.job_id)
