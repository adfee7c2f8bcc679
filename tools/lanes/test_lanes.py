"""What CI must never let pass, and that jobs share neither cores nor ports."""
import os
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Sequence

import jobs
from lanes import Job, Result, Verdict, play, side_by_side


def junit_output(**counts: int) -> str:
    return "".join(f"[ {counts.get(f'{kind}_{end}', 0):9} {kind} {end:10} ]\n" for kind in ("containers", "tests")
                   for end in ("found", "skipped", "started", "aborted", "successful", "failed"))


class Judging(unittest.TestCase):
    def test_a_class_passes_when_all_of_its_tests_did(self) -> None:
        self.assertEqual(jobs.judge_junit(1, 0, junit_output(tests_found=3, tests_successful=3)), Verdict(3, 0))

    def test_whatever_was_left_out_fails_though_junit_exits_with_0(self) -> None:
        for left_out in ("tests_skipped", "tests_aborted", "containers_skipped", "containers_aborted", "tests_found"):
            with self.subTest(left_out):
                counts = {"tests_found": 1, "tests_successful": 1, left_out: 2}
                self.assertEqual(jobs.judge_junit(1, 0, junit_output(**counts)).failed, 1)

    def test_a_class_without_tests_or_results_fails(self) -> None:
        self.assertEqual(jobs.judge_junit(1, 0, junit_output()).failed, 1)
        self.assertEqual(jobs.judge_junit(0, 0, "a test called System.exit(0)").failed, 1)

    def test_a_script_passes_only_by_showing_its_bug(self) -> None:
        self.assertEqual(jobs.judge_known_bug(1, "BUG: the budget was lost\n").failed, 0)
        for status, output in (0, "OK: kept\n"), (1, "Traceback\nKeyError: 'site'\n"), (1, "usage\n"), (2, "SET-UP FAILED\n"), (124, ""):
            self.assertEqual(jobs.judge_known_bug(status, output).failed, 1)


class Running(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.root = Path(folder.name)

    def test_new_classes_are_found_and_a_method_that_is_gone_is_not_looked_for(self) -> None:
        package = self.root / "site/new/src/test/java/tv/tiercast/fresh"
        package.mkdir(parents=True)
        for name, text in {"OneTest": "", "TestTwo": "@Test", "TestRig": "", "LongIT": "void slow() void quick()"}.items():
            (package / f"{name}.java").write_text(text)
        found = jobs.test_classes(self.root, {"site/new/LongIT#slow", "site/new/LongIT#gone"})
        self.assertEqual([job.name.removeprefix("site/new/") for job in found], ["LongIT#slow", "LongIT", "OneTest", "TestTwo"])

    def test_no_core_is_lent_twice_and_a_wide_job_takes_what_there_is(self) -> None:
        held: set[int] = set()
        lock = threading.Lock()

        def run(job: Job, lane: Sequence[int]) -> Result:
            with lock:
                self.assertFalse(held & set(lane))
                held.update(lane)
            time.sleep(0.01)
            with lock:
                held.difference_update(lane)
            return Result(job, Verdict(len(lane), 0), self.root, 0, 0)

        wanted = [Job("", [], self.root, cores, jobs.judge_exit_code) for cores in (2, 1, 8, 2, 2, 5, 1)]
        self.assertEqual([result.verdict.passed for result in side_by_side(wanted, range(6), run)], [2, 1, 6, 2, 2, 5, 1])

    def test_a_job_that_hangs_is_ended_and_fails(self) -> None:
        job = Job("hangs", ["sleep", "600"], self.root, 1, jobs.judge_exit_code, limit_s=1)
        self.assertEqual(self.play(job).verdict, Verdict(0, 1, "exit code 124"))

    def test_a_job_has_its_own_network_and_a_failed_one_leaves_its_files(self) -> None:
        script = "import os, sys; open(os.environ['TMPDIR'] + '/net', 'w').write(os.readlink('/proc/self/ns/net')); sys.exit(1)"
        self.play(Job("fails", [sys.executable, "-c", script], self.root, 1, jobs.judge_exit_code))
        self.assertNotEqual((self.root / "fails.left/net").read_text(), os.readlink("/proc/self/ns/net"))

    def test_only_a_job_that_asks_for_the_disk_has_its_files_there(self) -> None:
        script = f"import os, sys; sys.exit(os.stat(os.environ['TMPDIR']).st_dev != {self.root.stat().st_dev})"
        for on_disk in True, False:
            job = Job("writes", [sys.executable, "-c", script], self.root, 1, jobs.judge_exit_code, on_disk=on_disk)
            self.assertEqual(self.play(job).verdict.passed, int(on_disk))

    def play(self, job: Job) -> Result:
        return play(job, sorted(os.sched_getaffinity(0))[:1], self.root)
