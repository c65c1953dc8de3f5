"""A committed table, as a stream of Arrow batches: every row once, or an error."""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

import pyarrow as pa

from lazyjoin._command import Run
from lazyjoin._errors import FailedError
from lazyjoin._pandas import exact_in_pandas

if TYPE_CHECKING:
    import pandas
    import polars


class Table:
    """One version of a table, from `Client.read`. pyarrow, Polars and DuckDB take it as it is.

    It holds no rows. Each use reads them afresh, as fast as they are consumed, in bounded memory.
    """

    schema: pa.Schema
    version: str

    def __init__(
        self, command: Sequence[str], name: str, limit: int | None, where: str | None = None
    ) -> None:
        self.name = name
        command = command if where is None else [*command, f"--where={where}"]
        with Run([*command, "--rows=0", "--", name], keep_output=True) as run:
            stream = run.output.read()
            outcome = run.finish()
        self.schema = pa.ipc.open_stream(stream).schema
        self.version = outcome["version"]
        rows = outcome["table_rows"] if limit is None else min(outcome["table_rows"], limit)
        self._rows: int | None = rows if where is None else None
        # A consumer may take the schema now and the rows much later, and the two must agree.
        self._command = [*command, f"--if-version={outcome['exact_version']}"]
        if limit is not None:
            self._command.append(f"--rows={limit}")

    @property
    def num_rows(self) -> int:
        """With a filter, the first call reads the rows to count them."""
        if self._rows is None:
            self._rows = sum(batch.num_rows for batch in self)
        return self._rows

    def __repr__(self) -> str:
        rows = "the matching" if self._rows is None else f"{self._rows:,}"
        return f"<lazyjoin.Table `{self.name}`: {rows} rows of {self.schema.names}>"

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        """Raises this package's typed errors. Arrow's C interface keeps only their text."""
        return stream_batches(self._command, self.name, self._rows)

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, iter(self))

    def to_arrow(self) -> pa.Table:
        """All the rows, in memory."""
        return exact_in_pandas(pa.Table.from_batches(list(self), self.schema))

    def to_pandas(self) -> "pandas.DataFrame":
        """All the rows, in memory."""
        return self.to_arrow().to_pandas()

    def to_polars(self) -> "polars.LazyFrame":
        """A frame that streams the rows afresh each time that it is used."""
        import polars
        from polars.io.plugins import register_io_source

        def scan(
            columns: list[str] | None,
            predicate: polars.Expr | None,
            limit: int | None,
            _batch_size: int | None,
        ) -> Iterator[polars.DataFrame]:
            for batch in self:
                frame = polars.DataFrame(batch.slice(0, limit))
                frame = frame if predicate is None else frame.filter(predicate)
                if columns is not None:
                    # `select` would take some names for patterns, and keep no rows if given none.
                    frame = frame[:, columns] if columns else frame.drop("*")
                yield frame
                if limit is not None and (limit := limit - batch.num_rows) <= 0:
                    return

        return register_io_source(scan, schema=polars.DataFrame(no_rows(self.schema)).schema)

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object | None = None) -> object:
        return self.to_reader().__arrow_c_stream__(requested_schema)  # type: ignore[no-untyped-call]


def no_rows(schema: pa.Schema) -> pa.Table:
    """`Schema.empty_table` fails on some extension types, such as tensors."""
    return pa.Table.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)


def stream_batches(
    command: Sequence[str], name: str, expected_rows: int | None
) -> Iterator[pa.RecordBatch]:
    """Runs a `lazyjoin cat` of the table `name`, and raises an error unless every row arrives."""
    rows = 0
    damage: Exception | None = None
    with Run([*command, "--", name], keep_output=True) as run:
        try:
            for batch in pa.ipc.open_stream(run.output):
                rows += batch.num_rows
                yield batch
        except (pa.ArrowInvalid, OSError) as error:
            damage = error
        # If the stream broke off, the command's own error gives the better reason.
        outcome = run.finish()
    expected_rows = outcome["rows"] if expected_rows is None else expected_rows
    if damage is not None or rows != expected_rows:
        message = f"got {rows:,} of the {expected_rows:,} rows of `{name}`"
        raise FailedError(message, "undecodable") from damage
