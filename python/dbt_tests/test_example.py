"""The example project, over two nights, against DuckDB."""

import shutil
import subprocess
import sys
from pathlib import Path

import duckdb
from harness import Cluster
from project import Project

EXAMPLES = Path(__file__).parents[1] / "examples"
# What each model must hold, worked out afresh from all the data.
TRUTH = {
    "enriched": "SELECT parcel_id, scanned_at, event, city, grams FROM joined",
    "daily_loads": "SELECT day, city, count(*), sum(grams) FROM joined"
    " WHERE city IS NOT NULL GROUP BY ALL",
    "unknown_scans": "SELECT day, parcel_id, scanned_at FROM joined WHERE city IS NULL",
    "parcel_state": "FROM latest",
    "routing_plan": "SELECT region, city, count(*), sum(grams),"
    " rank() OVER (PARTITION BY region ORDER BY sum(grams) DESC)"
    " FROM latest JOIN parcels USING (parcel_id) JOIN cities USING (city)"
    " WHERE event <> 'delivered' GROUP BY region, city",
}


def test_two_nights_of_the_example_give_duckdbs_rows(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    try:
        folder = shutil.copytree(EXAMPLES / "dbt_pipeline", tmp_path / "project")
        project, data = Project(folder, cluster, "freight"), cluster.input / "sample"
        for night, refresh in [("2027-01-02", "full"), ("2027-01-03", "incremental")]:
            subprocess.run([sys.executable, EXAMPLES / "make_sample.py", data, night], check=True)
            for table in ["scans", "parcels"]:
                cluster.client.attach(table, f"sample/{table}", replace=True)
            assert f"refresh {refresh}" in project.run("build")["enriched"]

        db = duckdb.connect(config={"threads": 2, "max_temp_directory_size": "1GB"})
        db.execute(f"""
            CREATE VIEW scans AS FROM '{data}/scans/*/*.parquet';
            CREATE VIEW parcels AS FROM '{data}/parcels/*.parquet';
            CREATE VIEW cities AS FROM '{folder}/seeds/cities.csv';
            CREATE VIEW joined AS
                SELECT *, scanned_at::DATE AS day FROM scans LEFT JOIN parcels USING (parcel_id);
            CREATE VIEW latest AS SELECT DISTINCT ON (parcel_id) parcel_id, event, scanned_at
                FROM scans ORDER BY scanned_at DESC, event""")
        for model, truth in TRUTH.items():
            db.register("found", cluster.client.read(f"freight.{model}").to_arrow())
            differing = (
                f"(FROM found EXCEPT ALL ({truth})) UNION ALL (({truth}) EXCEPT ALL FROM found)"
            )
            assert db.sql(f"FROM ({differing}) LIMIT 3").fetchall() == [], model
            assert db.sql("FROM found LIMIT 1").fetchall(), model
    finally:
        cluster.stop()
