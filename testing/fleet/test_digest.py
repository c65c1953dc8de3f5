"""Checks that the digest accepts a right result that is spread over machines, and rejects each kind of wrong one."""

import math
import tempfile
import unittest
from pathlib import Path

import digest

LEFT = "SELECT nullif(i % 70, 3)::VARCHAR AS k, i AS id, i / 7 AS x FROM range(1000) t(i)"
RIGHT = "SELECT (i % 50)::VARCHAR AS k, 'to ' || i AS name, nullif(i % 4, 0) AS y FROM range(60) t(i)"


class DigestTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.digester = digest.Digester("k", self.folder / "spill")
        halves = [
            [[self.write(f"{side}{half}", f"FROM ({rows}) t WHERE hash(t) % 2 = {half}")] for side, rows in (("l", LEFT), ("r", RIGHT))]
            for half in (0, 1)
        ]
        self.digester.sides = [self.digester.columns(paths[0]) for paths in halves[0]]
        sums = [self.digester.sum_by_key(tables, 3, Path(tempfile.mkdtemp(dir=self.folder))) for tables in halves]
        self.expected = digest.total(map(self.digester.expect, zip(*sums)))
        self.digester.db.execute(f"CREATE TABLE answer AS FROM ({LEFT}) JOIN ({RIGHT}) USING (k)")

    def write(self, name, query):
        self.digester.db.execute(f"COPY ({query}) TO {digest.quote(self.folder / name)} (FORMAT parquet)")
        return self.folder / name

    def segments(self, change="SELECT 1"):
        self.digester.db.execute(f"BEGIN; {change}")
        found = {f"s{n}": self.digester.find(self.write("segment", f"FROM answer WHERE id % 2 = {n}")) for n in (0, 1)}
        self.digester.db.execute("ROLLBACK")
        return found

    def test_a_right_result_passes(self):
        self.assertEqual(digest.find_problems([self.segments()] * 2, self.expected), [])

    def test_any_changed_row_fails(self):
        changes = [f"UPDATE answer SET {change} WHERE id = 20" for change in ("k = '21'", "id = 22", "x = x + 1e-9", "name = 'to 21'", "y = 0")]
        changes += ["DELETE FROM answer WHERE id = 20", "INSERT INTO answer FROM answer WHERE id = 20"]
        changes += ["UPDATE answer SET name = if(id = 20, 'to 21', 'to 20') WHERE id IN (20, 21)"]
        changes += ["UPDATE answer SET name = 'to 1', y = 1 WHERE id = 1"]
        for change in changes:
            with self.subTest(change):
                self.assertTrue(digest.find_problems([self.segments(change)] * 2, self.expected))

    def test_a_missing_or_changed_second_copy_fails(self):
        right = self.segments()
        self.assertTrue(digest.find_problems([right, {"s0": right["s0"]}], self.expected))
        self.assertTrue(digest.find_problems([right, self.segments("UPDATE answer SET y = 9 WHERE id = 20")], self.expected))

    def test_a_move_must_make_its_copy_before_it_deletes_one(self):
        def lapses(stays_until, comes_at):
            spans = [0, math.inf], [0, stays_until], [comes_at, math.inf]
            return digest.find_lapses([{"s": [span], "beaten": [[0, 5]]} for span in spans], {"s"})

        self.assertFalse(lapses(stays_until=100, comes_at=99))
        self.assertTrue(lapses(stays_until=100, comes_at=102))

    def test_a_second_copy_that_comes_after_the_commit_fails(self):
        self.assertTrue(digest.find_lapses([{"s": [[0, math.inf]]}, {"s": [[100, math.inf]]}], {"s"}))

    def test_an_unreadable_file_fails(self):
        path = self.write("segment", "FROM answer")
        path.write_bytes(path.read_bytes()[:-1])
        self.assertRaises(digest.BadFile, self.digester.find, path)


if __name__ == "__main__":
    unittest.main()
