"""A dbt project in a folder, which runs in this process against a real cluster."""

from pathlib import Path
from typing import Any

from dbt.cli.main import dbtRunner
from harness import Cluster


class Project:
    def __init__(self, folder: Path, cluster: Cluster, schema: str) -> None:
        self.folder, self.client, self.schema = folder, cluster.client, schema
        target = f"type: lazyjoin, schema: {schema}, threads: 4"
        target += f", coordinators: '{cluster.addresses}', keys: '{cluster.keys}'"
        self.write("profiles.yml", f"freight: {{target: t, outputs: {{t: {{{target}}}}}}}")
        if not (folder / "dbt_project.yml").exists():
            self.write("dbt_project.yml", "{name: freight, profile: freight}")

    def write(self, name: str, text: str) -> None:
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text(text)

    def run(self, *words: str, succeeds: bool | None = True) -> dict[str, str]:
        """Returns the message of each node."""
        where = [f"--project-dir={self.folder}", f"--profiles-dir={self.folder}"]
        outcome: Any = dbtRunner().invoke([*words, *where])
        assert succeeds in (None, outcome.success), outcome.exception
        return {it.node.name: it.message for it in outcome.result}

    def rows(self, model: str) -> list[tuple[Any, ...]]:
        rows = self.client.read(f"{self.schema}.{model}").to_arrow().to_pylist()
        return sorted((tuple(row.values()) for row in rows), key=repr)
