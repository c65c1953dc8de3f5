"""An Airflow 3 DAG that joins each night's scans to the parcels. Any task may be retried or killed.

Airflow's workers need this package, `LAZYJOIN_COORDINATORS` and `LAZYJOIN_KEYS`.

| The last try ended with           | The next one                                         |
|-----------------------------------|------------------------------------------------------|
| a kill, a time-out, a lost worker | attaches to the same job, which never stopped        |
| an unknown outcome (exit code 3)  | attaches to the same job, and learns how it ended    |
| a job that failed                 | starts a new job                                     |
| bad input, or a cancel            | happens only if someone clears the task              |
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stderr
from datetime import UTC, datetime, timedelta

from airflow.sdk import dag, get_current_context, task
from airflow.sdk.exceptions import AirflowFailException

import lazyjoin


def night() -> str:
    """It comes from the run and not from the clock, so that every try has the same."""
    run = get_current_context()["dag_run"]
    return f"{run.logical_date or run.run_after:%Y-%m-%d}"


@contextmanager
def retryable(client: lazyjoin.Client) -> Iterator[str]:
    """Yields the job id for this try, and tells Airflow when another try is pointless."""
    instance = get_current_context()["ti"]
    try:
        # Progress goes to stderr, all of which Airflow would log as errors.
        with redirect_stderr(sys.stdout):
            yield client.job_id_for(f"{instance.dag_id}.{instance.task_id}.{instance.run_id}")
    except lazyjoin.LazyjoinError as error:
        if isinstance(error, lazyjoin.BadInputError) or error.kind == "cancelled":
            raise AirflowFailException(str(error)) from error
        raise


@dag(
    schedule="0 2 * * *",
    start_date=datetime(2027, 1, 1, tzinfo=UTC),
    catchup=False,
    max_active_runs=1,
    default_args={"retries": 4, "retry_delay": timedelta(minutes=1)},
)
def lazyjoin_nightly() -> None:
    # Each night has tables of its own, so a late retry cannot overwrite a newer result.
    @task
    def attach_scans() -> str:
        client = lazyjoin.Client()
        with retryable(client) as job_id:
            name, folder = f"scans_{night()}", f"scans/{night()}"
            return client.attach(name, folder, min_copies=2, replace=True, job_id=job_id).table

    @task
    def enrich(scans: str) -> dict[str, object]:
        client = lazyjoin.Client()
        with retryable(client) as job_id:
            into = f"enriched_{night()}"
            summary = client.join(
                scans, "parcels", on="parcel_id", how="left", into=into, replace=True, job_id=job_id
            )
        return {"table": summary.table, "rows": summary.rows, "job_id": summary.job_id}

    enrich(attach_scans())


lazyjoin_nightly()
