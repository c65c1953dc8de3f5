"""How the jar gets into the Python package, and from there into a session."""

import json
import os
import shlex
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

PACKAGE = Path(__file__).parents[2] / "python"
# It joins with the binary from inside the jar, on text that the POSIX locale cannot hold.
SCRIPT = r"""
import json, sys, lazyjoin.spark
from pyspark.sql import SparkSession
builder = lazyjoin.spark.configure(SparkSession.builder.master("local-cluster[1,1,1024]"))
builder = builder.config("spark.sql.extensions", "org.example.Absent")
spark = builder.config("spark.ui.enabled", False).config("spark.driver.host", "127.0.0.1").getOrCreate()
spark.conf.set("spark.lazyjoin.minBytes", 0)
spark.sql("SELECT id, if(id = 1, '\u00e9', '?') AS letter FROM range(0, 3, 1, 1)").write.parquet("t")
query = "SELECT id FROM t a JOIN t b USING (id) WHERE a.letter = '\u00e9'"
spark.read.parquet("t").createTempView("t")
ids = [row.id for row in spark.sql(query).collect()]
joins = spark._jvm.io.lazyjoin.spark.cluster.DriverHost.current().completed().getCount()
print(json.dumps(dict(spark.sparkContext.getConf().getAll()) | {"ids": ids, "joins": joins}))
spark.stop()
"""

# It packs the binary if it is given one, as the real build does.
FAKE_MAVEN = """#!{python}
import os, sys, zipfile
given = dict(it.split("=") for it in sys.argv if "=" in it)
with zipfile.ZipFile(given["-Dlazyjoin.target"] + "/lazyjoin-spark.jar", "w") as jar:
    jar.writestr("Plugin.class", "code ")
    if os.path.exists(binary := given["-Dlazyjoin.binaries"] + "/lazyjoin"):
        jar.write(binary, "io/lazyjoin/spark/lazyjoin")
"""


@pytest.mark.parametrize("way", ["defaults file", "submit arguments", "spark-submit"])
def test_configure_keeps_the_users_own_jars_and_extensions(tmp_path, way):
    own = tmp_path / "own.jar"
    zipfile.ZipFile(own, "w").close()
    (tmp_path / "job.py").write_text(SCRIPT)
    command = [sys.executable, "job.py"]
    environment = os.environ | {"LC_ALL": "POSIX", "SPARK_CONF_DIR": str(tmp_path)}
    if way == "defaults file":
        (tmp_path / "spark-defaults.conf").write_text(f"spark.jars  {own}\n")
    elif way == "submit arguments":
        environment["PYSPARK_SUBMIT_ARGS"] = shlex.join(["--jars", str(own), "pyspark-shell"])
    else:
        command = [Path(sys.executable).with_name("spark-submit"), "--jars", own, "job.py"]
    ended = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    found = json.loads(next(line for line in ended.stdout.splitlines() if line.startswith("{")))
    assert (found["ids"], found["joins"]) == ([1], 1)
    assert "own.jar" in found["spark.jars"]
    assert "org.example.Absent" in found["spark.sql.extensions"]


def install(tmp_path, path):
    """Builds the wheel around a stand-in for the command. Returns a function that runs code with it."""
    (tmp_path / "built").write_bytes(b"\x7fELF the command")
    tools = os.environ | {"PATH": path, "LAZYJOIN_BINARY": str(tmp_path / "built")}
    build = [sys.executable, "-m", "hatchling", "build", "--target=wheel", "--directory", tmp_path]
    subprocess.run(build, cwd=PACKAGE, env=tools, check=True)
    [wheel] = tmp_path.glob("*.whl")
    shutil.unpack_archive(wheel, tmp_path / "site", "zip")
    [command] = tmp_path.glob("site/*.data/scripts/lazyjoin")

    def run(code, home=tmp_path):
        env = {"PYTHONPATH": tmp_path / "site", "LAZYJOIN_BINARY": command, "HOME": home}
        return subprocess.run([sys.executable, "-c", code], env=env, capture_output=True, text=True)

    return run, command


def test_without_java_the_package_builds_and_says_what_is_missing(tmp_path):
    run, _ = install(tmp_path, str(tmp_path))
    code = "import lazyjoin, pyspark.sql as it; lazyjoin.spark.configure(it.SparkSession.builder)"
    assert "because this machine had no `java` and no `mvn`" in run(code).stderr


def test_the_wheel_holds_the_command_once_and_its_jar_gets_the_installed_one(tmp_path):
    maven = tmp_path / "mvn"
    maven.write_text(FAKE_MAVEN.format(python=sys.executable))
    maven.chmod(0o755)
    (tmp_path / "java").symlink_to(maven)
    run, command = install(tmp_path, str(tmp_path))
    assert zipfile.ZipFile(tmp_path / "site/lazyjoin/plugin.zip").namelist() == ["Plugin.class"]
    code = "import lazyjoin.spark as it, zipfile; jar = zipfile.ZipFile(it.jar()); "
    code += "print(jar.read('Plugin.class') + jar.read('io/lazyjoin/spark/lazyjoin'), end='')"
    assert run(code).stdout == str(b"code \x7fELF the command")
    command.write_bytes(b"an upgrade")
    assert [run(code, home).stdout for home in (tmp_path, maven)] == [str(b"code an upgrade")] * 2
    assert len(list(tmp_path.glob(".cache/lazyjoin/*/*"))) == 1
