"""failures.py LOG...: prints each failure in these logs of `./test`, or in nextest's JUnit report, with its name, seed, message and violations.

CI keeps only the end of a long output, so all of this takes less than CHARACTERS_MAX characters.
"""

import re
import sys
from pathlib import Path
from xml.etree import ElementTree

CHARACTERS_MAX = 2400
FAILURES_MAX = 12
SEED = re.compile(r"(?i)\b(?:\w+_)?seed\W{1,4}\d+|^cc [0-9a-f]{64}", re.M)
VIOLATION = re.compile(r"^(?:P\d+, |seed \d+: |minimal failing input).*", re.M)


def rust_details(output):
    panics = re.findall(r"^thread [^\n]* panicked at (\S+)\n(.*?)(?=^stack backtrace:|^note: |^thread |\Z)", output, re.M | re.S)
    place, message = panics[0] if panics else ("", output)
    seeds = SEED.findall(message)[:1] or SEED.findall(output)[-1:]
    return [*seeds, place, *VIOLATION.findall(output), message]


def queue_failures(report):
    """A test that runs pytest is known by the failures of that."""
    for case in ElementTree.fromstring(report).iter("testcase"):
        for failure in [*case.findall("failure"), *case.findall("error")]:
            name, output = case.get("name"), "\n".join(case.findtext(it, "") for it in ["system-out", "system-err"])
            inner = [(f"{name} {test}", details) for test, details in pytest_failures(output)]
            killed = [failure.get("message")] if "abort" in failure.get("type", "") else []
            yield from inner or [(name, [*killed, *rust_details(output)])]


def pytest_failures(log):
    for name, output in re.findall(r"^_+ ([^\n]*test[^\n]*?) _+$(.*?)(?=^_+ [^\n]*test[^\n]* _+$|^=+ |\Z)", log, re.M | re.S):
        yield name, [*SEED.findall(output)[-1:], *re.findall(r"^E +(.*)", output, re.M)]


def failures_in(path):
    """A step that failed with no failing test, such as a build, is known only by the end of its log."""
    log = Path(path).read_text(errors="replace")
    return (list(queue_failures(log)) if log.startswith("<?xml") else []) or [(Path(path).name, [log[-600:]])]


def shortened(text, length):
    """Keeps both ends, since a command's error comes last."""
    text = " ".join(text.split())
    return text if len(text) <= length else f"{text[: length * 2 // 3]} ... {text[-(length // 3 - 5) :]}"


def summary(paths):
    failures = [failure for path in paths for failure in failures_in(path)]
    shown = failures[:FAILURES_MAX]
    share = (CHARACTERS_MAX - 100) // len(shown)
    lines = [shortened(f"FAILED {name}: {' | '.join(filter(None, details))}", share) for name, details in shown]
    return "\n".join([*lines, f"{len(failures)} failures, of which {len(shown)} are shown"])


if __name__ == "__main__":
    print(summary(sys.argv[1:]))
