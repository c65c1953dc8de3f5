"""One error for each of the command's exit codes, since each calls for a different reaction."""


class LazyjoinError(Exception):
    """Something did not succeed. The subclass says what to do about it."""

    def __init__(self, message: str, kind: str, job_id: str | None = None) -> None:
        super().__init__(message, kind, job_id)
        self.message = message
        self.kind = kind
        """The cause, such as `no_such_table`, `stuck` or `cancelled`."""
        self.job_id = job_id

    def __str__(self) -> str:
        return self.message


class FailedError(LazyjoinError):
    """This call published nothing. Trying again may help."""


class BadInputError(LazyjoinError):
    """The fault is in the request, its data or the credentials. Trying again cannot help."""


class OutcomeUnknownError(LazyjoinError):
    """The request may have taken effect, or may yet. Repeat it with the same `job_id`."""
