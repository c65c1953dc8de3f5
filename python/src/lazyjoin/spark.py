"""Switches the Spark plugin on.

```
spark = lazyjoin.spark.configure(SparkSession.builder).getOrCreate()
```
"""

import atexit
import functools
import hashlib
import os
import re
import shlex
import shutil
import tempfile
import warnings
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar
from zipfile import ZIP_DEFLATED, BadZipFile, ZipFile

from lazyjoin._command import binary
from lazyjoin._errors import BadInputError

__all__ = ["configure", "jar"]

PLUGIN = "io.lazyjoin.spark.LazyJoinPlugin"
OLDEST_SPARK = (4, 1)

Builder = TypeVar("Builder")


def configure(builder: Builder) -> Builder:
    """Returns the `SparkSession` builder with the plugin added to the user's own jars and plugins.

    Those are kept wherever they are set: on the builder, before or after this call, in the
    arguments of `spark-submit`, or in `spark-defaults.conf`.
    """
    import pyspark

    if tuple(map(int, pyspark.__version__.split(".")[:2])) < OLDEST_SPARK:
        raise BadInputError(
            f"the plugin needs Spark 4.1 or later, not {pyspark.__version__}", "usage"
        )
    patched: Any = builder
    get_or_create = patched.getOrCreate

    def add_again_and_create() -> Any:
        _add_plugin(builder)
        return get_or_create()

    _add_plugin(builder)
    patched.getOrCreate = add_again_and_create
    return builder


def jar() -> Path:
    """The plugin's jar, for `spark-submit --jars` or a cluster's `jars/` folder.

    It holds this package's command, and is put together in `~/.cache/lazyjoin` at the first call.
    """
    given, here = os.environ.get("LAZYJOIN_SPARK_JAR"), Path(__file__).resolve().parent
    path = Path(given or here / "plugin.zip")
    if path.is_file():
        return path.resolve() if given else _with_binary(path, Path(binary()))
    note = here / "plugin.missing"
    reason = note.read_text() if note.is_file() else f"{path} does not exist"
    raise BadInputError(
        f"this package was installed without the Spark plugin, because {reason}\n"
        "Install Java 17 or later and Maven, and then install the package again.",
        "usage",
    )


def _with_binary(plugin: Path, command: Path) -> Path:
    """Each installation has one such jar, whose comment says what it was made from."""
    stamp = str([(it.stat().st_size, it.stat().st_ctime_ns) for it in (plugin, command)]).encode()
    whole = _folder_for(plugin) / "lazyjoin-spark.jar"
    with suppress(OSError, BadZipFile), ZipFile(whole) as archive:
        if archive.comment == stamp:
            return whole
    with tempfile.TemporaryDirectory(dir=whole.parent) as folder:
        draft = Path(shutil.copy(plugin, folder))
        with ZipFile(draft, "a", ZIP_DEFLATED, compresslevel=1, strict_timestamps=False) as archive:
            archive.write(command, "io/lazyjoin/spark/lazyjoin")
            archive.comment = stamp
        return draft.replace(whole)


@functools.cache
def _folder_for(plugin: Path) -> Path:
    """A container's user may have no home to write in. Its folder then ends with this process."""
    with suppress(OSError, RuntimeError):
        cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute()
        folder = cache / "lazyjoin" / hashlib.sha256(bytes(plugin)).hexdigest()[:16]
        folder.mkdir(parents=True, exist_ok=True)
        if os.access(folder, os.W_OK):
            return folder
    folder = Path(tempfile.mkdtemp())
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return folder


def _add_plugin(builder: Any) -> None:
    from pyspark import SparkContext

    added = {"spark.jars": jar().as_uri(), "spark.plugins": PLUGIN}
    if SparkContext._gateway is None and "PYSPARK_GATEWAY_PORT" not in os.environ:
        outside = _defaults_file() | _add_to_submit_arguments(added)
    else:
        outside = _load_into_running_jvm(added["spark.jars"])
    for key, item in added.items():
        builder.config(key, _with(builder._options.get(key) or outside.get(key), item))


def _with(items: str | None, added: str) -> str:
    stripped = (item.strip() for item in (items or "").split(","))
    return ",".join(dict.fromkeys([*filter(None, stripped), added]))


def _load_into_running_jvm(jar_url: str) -> dict[str, str]:
    """Under `spark-submit`, `spark.jars` is set too late to change the driver's class path.

    Returns the settings with which that JVM was started.
    """
    from pyspark import SparkConf, SparkContext

    active = SparkContext._active_spark_context
    if active is not None and PLUGIN not in (active.getConf().get("spark.plugins") or ""):
        warnings.warn("Spark is already running without lazyjoin; stop it first", stacklevel=4)
    SparkContext._ensure_initialized()
    jvm: Any = SparkContext._jvm
    jvm.Thread.currentThread().getContextClassLoader().addURL(jvm.java.net.URL(jar_url))
    return dict(SparkConf().getAll())


def _defaults_file() -> dict[str, str]:
    """A setting on the builder replaces the one in this file."""
    from pyspark.find_spark_home import _find_spark_home

    folder = os.environ.get("SPARK_CONF_DIR") or Path(_find_spark_home()) / "conf"
    path = Path(folder) / "spark-defaults.conf"
    text = re.sub(r"\\\n\s*", "", path.read_text()) if path.is_file() else ""
    return dict(re.findall(r"^[ \t]*(spark\.[\w.]+)[ \t=:]+(.*)$", text, re.MULTILINE))


def _add_to_submit_arguments(added: dict[str, str]) -> dict[str, str]:
    """These arguments decide how the JVM is started, and the builder overrides them afterwards.

    So both must have everything. Returns the arguments' values for the keys of `added`.
    """
    words, found = shlex.split(os.environ.get("PYSPARK_SUBMIT_ARGS", "")), {}
    for position, word in enumerate(words):
        key, _, value = word.removeprefix("--conf=").partition("=")
        if position > 0 and words[position - 1] == "--jars":
            key, value = "--jars", word
        key = "spark.jars" if key == "--jars" else key
        if key in added and value:
            found[key] = value
            words[position] = word.removesuffix(value) + _with(value, added[key])
    if found:
        os.environ["PYSPARK_SUBMIT_ARGS"] = shlex.join(words)
    return found
