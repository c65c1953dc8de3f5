"""A table as a set of batches of rows, and the search for one order in which its requests have taken effect."""

from functools import cache
from typing import NamedTuple

# `None` is no table.
Table = frozenset[int] | None


class Step(NamedTuple):
    """An `append`, `insert`, `replace` or `drop`, or the `repeat` of an append that had committed."""

    kind: str
    batch: int
    code: int
    began: float
    ended: float

    def allows(self, table: Table) -> bool:
        if self.kind == "repeat" and self.code != 1:
            return (self.batch in (table or ())) == (self.code == 0)
        if self.kind == "drop" and self.code != 1:
            return (table is not None) == (self.code == 0)
        if self.kind == "insert":
            return self.code != 0 or table is not None
        return self.code != 2

    def after(self, table: Table) -> Table:
        if self.code != 0 or self.kind == "repeat":
            return table
        if self.kind == "drop":
            return None
        return frozenset([self.batch, *(table or () if self.kind != "replace" else ())])


def has_serial_order(steps: list[Step], last: Table) -> bool:
    """Each step takes effect at one moment between its beginning and its end."""

    @cache
    def leads_on(left: frozenset[Step], table: Table) -> bool:
        if not left:
            return table == last
        first_end = min(step.ended for step in left)
        due = (step for step in left if step.began <= first_end and step.allows(table))
        return any(leads_on(left - {step}, step.after(table)) for step in due)

    return leads_on(frozenset(steps), None)
