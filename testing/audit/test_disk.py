"""Shows that the preloaded library and `disk.py` make the faults that they are said to."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from disk import SHIM, Disk


class Faults(unittest.TestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.disk, self.data, self.shim = Disk(folder / "disk"), folder / "disk/data", folder / "so"
        self.data.mkdir(parents=True)
        self.disk.install()
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.shim, SHIM], check=True)

    def succeeds_as_a_node(self, script):
        command = ["perl", "-MIO::Handle", "-e", script, "--", "--data", self.data]
        env = os.environ | {"LD_PRELOAD": str(self.shim)}
        return subprocess.run(command, env=env, cwd=self.data).returncode == 0

    def test_power_loss_keeps_exactly_what_was_synced(self):
        script = "open F, '>f'; syswrite F, 'synced'; F->sync; syswrite F, ' more'; sysseek F, 0, 0; syswrite F, 'XX'"
        self.assertTrue(self.succeeds_as_a_node(script))
        self.assertEqual((self.data / "f").read_text(), "XXnced more")
        self.assertEqual(self.disk.lose_power(), 2)
        self.assertEqual((self.data / "f").read_text(), "synced")

    def test_power_loss_keeps_only_the_names_that_were_synced(self):
        script = "$d = $ARGV[1]; sub make { open F, qq(>$d/$_[0]); F->sync } make 'kept'; open D, $d; D->sync; make 'draft'; rename qq($d/draft), qq($d/lost)"
        self.assertTrue(self.succeeds_as_a_node(script))
        self.disk.lose_power()
        self.assertEqual(os.listdir(self.data), ["kept"])

    def test_a_full_disk_can_be_read_and_a_failing_one_cannot(self):
        scripts = ["open F, '>>f'; exit !syswrite F, 'x'", "open F, 'f'; exit !sysread F, $_, 1"]
        for health, can in ("sound", [1, 1]), ("full", [0, 1]), ("failing", [0, 0]):
            self.disk.set_health(health)
            self.assertEqual(list(map(self.succeeds_as_a_node, scripts)), can, health)


if __name__ == "__main__":
    unittest.main()
