"""A committed table, as a stream of Arrow batches: every row once, or an error."""

from collections.abc import Iterator, Sequence

import pyarrow as pa

from lazyjoin._command import Run
from lazyjoin._errors import FailedError


class Table:
    """One version of a table, from `Client.read`. pyarrow, Polars and DuckDB take it as it is.

    It holds no rows. Each use reads them afresh, at the consumer's pace and in bounded memory.
    """

    schema: pa.Schema
    version: str
    num_rows: int

    def __init__(self, command: Sequence[str], name: str, limit: int | None) -> None:
        self.name = name
        with Run([*command, "--rows=0", "--", name], keep_output=True) as run:
            stream = run.output.read()
            ending = run.finish()
        self.schema = pa.ipc.open_stream(stream).schema
        self.version = ending["version"]
        self.num_rows = ending["table_rows"]
        # A consumer may take the schema now and the rows much later, and the two must agree.
        self._command = [*command, f"--if-version={self.version}"]
        if limit is not None:
            self.num_rows = min(self.num_rows, limit)
            self._command.append(f"--rows={limit}")

    def __repr__(self) -> str:
        return f"<lazyjoin.Table `{self.name}`: {self.num_rows:,} rows of {self.schema.names}>"

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        """Raises this package's errors, of which Arrow's C interface passes on only the text."""
        rows = 0
        damage: Exception | None = None
        with Run([*self._command, "--", self.name], keep_output=True) as run:
            try:
                for batch in pa.ipc.open_stream(run.output):
                    rows += batch.num_rows
                    yield batch
            except (pa.ArrowInvalid, OSError) as error:
                damage = error
            # The command knows better why a stream broke off.
            run.finish()
        if damage is not None or rows != self.num_rows:
            message = f"got {rows:,} of the {self.num_rows:,} rows of `{self.name}`"
            raise FailedError(message, "undecodable") from damage

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, iter(self))

    def to_arrow(self) -> pa.Table:
        """All the rows, in memory."""
        return pa.Table.from_batches(list(self), self.schema)

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object | None = None) -> object:
        return self.to_reader().__arrow_c_stream__(requested_schema)  # type: ignore[no-untyped-call]
