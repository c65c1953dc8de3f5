"""Remembers which tables stand for views, since no model may add to a view's rows.

A table has no properties. So one table lists the versions that were written as views.
"""

from dbt.adapters.lazyjoin.names import literal, quote
from dbt.adapters.lazyjoin.session import Session

VIEWS = "dbt-views"
FILES_MAX = 32


def is_view(session: Session, version: str) -> bool:
    return session.describe(VIEWS) is not None and version in _versions(session)


def remember(session: Session, table: str) -> None:
    version = session.client.describe(table).version
    session.write(f"select {literal(version)} as version", into=VIEWS, append=True)
    if session.client.describe(VIEWS).files > FILES_MAX:
        # In this order, no version that is new is taken for one that has gone.
        gone = _versions(session) - {it.version for it in session.client.tables()}
        kept = f"version not in ({', '.join(map(literal, ['', *gone]))})"
        session.write(
            f"select distinct version from {quote(VIEWS)} where {kept}", into=VIEWS, replace=True
        )


def _versions(session: Session) -> set[str]:
    return {it["version"] for it in session.client.read(VIEWS, lease="1m").to_arrow().to_pylist()}
