"""What the cluster says of jobs and tables. `details` is always the command's whole JSON object."""

from dataclasses import dataclass, field
from typing import Any, Literal, Self

from lazyjoin._command import Json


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


@dataclass(frozen=True)
class Job:
    """A job in any state. Only `running` can ever change."""

    id: str
    table: str
    state: Literal["running", "committed", "failed", "cancelled"]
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
    """The files that no worker has shown."""

    @classmethod
    def from_json(cls, json: Json) -> Self:
        return cls(**{name: json[name] for name in cls.__dataclass_fields__})
