"""Checks that the summary of a failed `./test` keeps what is needed to find the cause, however long the logs are."""

import tempfile
import unittest
from pathlib import Path
from xml.sax.saxutils import escape

import failures

NOISE = "2027-01-02T05:10:35Z  INFO lazyjoin_leader::jobs: a job has ended\n" * 1000
RANDOM_JOIN = f"""LAZYJOIN_SEED=41: left join
{NOISE}LAZYJOIN_SEED=42: full join

thread 'random_joins::agrees' (9869) panicked at tests/random_joins.rs:60:9:
the result is wrong: it has 6000 rows, not 10551
stack backtrace:
{NOISE}
"""
SHORT_RUN = f"""thread 'a_short_run' (7) panicked at tests/short.rs:53:5:
"audit/run" "--seed" "1" failed:
{NOISE}P39, in kill:worker: A job never ended.
{NOISE}
"""
PYTEST = "____ test_retry ____\n\n>   assert rows == 3\nE   assert 2 == 3\n\n==== short test summary info ====\n"


def report(*tests):
    failed = '<testcase name="{}"><failure type="test failure"/><system-out>{}</system-out></testcase>'
    cases = "".join(failed.format(name, escape(output)) for name, output in tests)
    return f'<?xml version="1.0"?><testsuites><testsuite><testcase name="passes"/>{cases}</testsuite></testsuites>'


def summary(*logs):
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, f"{number}.log") for number in range(len(logs))]
        for path, log in zip(paths, logs):
            path.write_text(log)
        return failures.summary(paths)


class Summary(unittest.TestCase):
    def test_each_failure_keeps_its_name_seed_message_and_violations(self):
        text = summary(report(("random_joins::agrees", RANDOM_JOIN), ("a_short_run", SHORT_RUN + NOISE), ("the_python_package", PYTEST)), NOISE + "error: could not compile")
        for words in ["random_joins::agrees", "SEED=42", "6000 rows", "a_short_run", 'seed" "1', "P39", "test_retry", "2 == 3", "could not compile"]:
            self.assertIn(words, text)
        self.assertLess(len(text), 2500)

    def test_a_test_that_takes_its_process_down_is_named(self):
        text = summary(report(("filters::deep", "thread 'filters::deep' (12) has overflowed its stack\n" + NOISE)))
        self.assertIn("filters::deep", text)
        self.assertIn("overflowed its stack", text)

    def test_many_failures_stay_within_the_bound(self):
        text = summary(report(*[("a_short_run", SHORT_RUN)] * 50))
        self.assertIn("50 failures", text)
        self.assertLess(len(text), 2500)


if __name__ == "__main__":
    unittest.main()
