"""Records of jobs and tables. `details` is always the command's whole JSON object."""

from dataclasses import dataclass, field
from typing import Any, Literal, Self

from lazyjoin._command import Json


@dataclass(frozen=True)
class MatchCounts:
    """How many of one side's rows found a partner. Rows that fail its filter are not counted."""

    matched: int
    unmatched: int


@dataclass(frozen=True)
class Summary:
    """A committed job."""

    job_id: str
    table: str
    rows: int
    bytes: int
    files: int
    seconds: float
    warnings: tuple[str, ...]
    details: dict[str, Any] = field(repr=False)

    @classmethod
    def from_json(cls, json: Json) -> Self:
        sizes = json["rows"], json["bytes"], json["files"]
        return cls(
            json["job"], json["table"], *sizes, json["seconds"], tuple(json["warnings"]), json
        )

    @property
    def changed_rows(self) -> int | None:
        """How many rows a `DELETE`, `UPDATE` or `MERGE` has deleted, updated or inserted."""
        return self.details.get("changed_rows")

    @property
    def refresh(self) -> Literal["full", "incremental", "unchanged", "written"] | None:
        """What a join with `refresh` did."""
        return self.details.get("refresh")

    @property
    def refresh_reason(self) -> str | None:
        return self.details.get("refresh_reason")

    def matches(self, side: Literal["left", "right"]) -> MatchCounts | None:
        """The exact counts for one side of a join, or `None` if they are not known."""
        counts = self.details.get("matches", {}).get(side)
        return MatchCounts(**counts) if counts else None


@dataclass(frozen=True)
class Job:
    """A job in any state. Only `running` can ever change."""

    id: str
    table: str
    state: Literal["running", "committed", "failed", "cancelled", "unknown"]
    error: str | None
    error_kind: str | None
    details: dict[str, Any] = field(repr=False)

    @classmethod
    def from_json(cls, json: Json) -> Self:
        error = json.get("error"), json.get("error_kind")
        return cls(json["job"], json["table"], json["state"], *error, json)


@dataclass(frozen=True)
class TableStatus:
    name: str
    version: str
    rows: int
    bytes: int
    files: int
    files_short: int
    """The files that have too few copies."""
    files_unavailable: int
    """The files that have no copy on a worker that is up."""

    @classmethod
    def from_json(cls, json: Json) -> Self:
        return cls(**{name: json[name] for name in cls.__dataclass_fields__})


@dataclass(frozen=True)
class TableDescription:
    name: str
    version: str
    rows: int
    bytes: int
    files: int
    columns: dict[str, str]
    """The type of each column, in the table's order."""
    partition_columns: tuple[str, ...]

    @classmethod
    def from_json(cls, json: Json) -> Self:
        sizes = json["rows"], json["bytes"], json["files"]
        columns = {column["name"]: column["type"] for column in json["columns"]}
        partition_columns = tuple(json["partition_columns"])
        return cls(json["table"], json["version"], *sizes, columns, partition_columns)
