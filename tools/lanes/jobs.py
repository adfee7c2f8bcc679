"""Finds everything that CI runs, and judges what each job printed."""
import os
import re
import sys
from functools import partial
from pathlib import Path
from typing import Collection, Iterator

from lanes import SCRATCH, Job, Verdict

ROOT = Path(__file__).resolve().parents[2]

# For jobs that mostly wait, and use about one core.
WAITING_CORES = 3

# The first pattern that is found in a test's name gives its cores. journal/quick-ci.md has the measurements.
TEST_CORES = {
    # On more than four cores, nodes start as they ship, with the optimising compiler and their rehearsals. These tests
    # keep four or five cores busy. The outside check keeps seven busy, and judges no times if it had to wait for one.
    r"^cli/outside\.": 14,
    r"^cli/(lab\.|install\.\w+Guide)\w*IT": 8,
    r"^cli/node\.(Boxes|Phones|AudienceJobs|OtherSwitches)IT": WAITING_CORES,
    r"^cli/.*IT\b": 4,
    r"": 2,
}
SCRIPT_CORES = 4
UPGRADE_CORES = 6
MODEL_CORES = 4
COMPILER_CORES = 3

TESTS_ON_DISK = re.compile(r"\.(RealDiskTest|ReleasedDataIT)\b")

# The names that Surefire and Failsafe run. Rigs begin with Test too, so a prefix counts only where there are tests.
TEST_SUFFIX = re.compile(r"(Tests?|TestCase|IT|ITCase)$")
TEST_PREFIX = re.compile(r"Test|IT")
TEST_MARK = re.compile(r"@(\w*Test\w*|Property|Example)\b")

LINTERS = {
    "alerts": "PATH=$PATH:target/prometheus/usr/bin promtool test rules cli/src/test/alerts-test.yaml",
    "ansible": 'cd examples/ansible && HOME=$TMPDIR LC_ALL=C.UTF-8 ansible-lint --offline --nocolor --strict --profile production',
    "eslint": "npm run lint",
    "pyflakes": "pyflakes3 tools",
    "mypy-boxes": "mypy --cache-dir=/dev/null --strict tools/boxes examples/drivers",
    "mypy-hosts": "mypy --cache-dir=/dev/null --strict tools/hosts",
    "mypy-lanes": "mypy --cache-dir=/dev/null --strict tools/lanes",
    "mypy-peers": "mypy --cache-dir=/dev/null --strict tools/peers",
    "mypy-rig": "cd tools && MYPYPATH=outside-check mypy --cache-dir=/dev/null --strict --allow-untyped-calls --no-warn-return-any"
                " --follow-imports=silent rig known-bugs/*/*.py limits/*.py rechecks/*.py",
    "mypy-outside-check": "cd tools/outside-check && mypy --cache-dir=/dev/null run.py test_*.py",
}

# In a copy, since Error Prone sees only what is compiled anew, and the other jobs are using these classes.
JAVA_LINTERS = 'tar -c --exclude=target --exclude=.git --exclude=node_modules . | tar -xC "$TMPDIR" && cd "$TMPDIR" && ./mvnw -B -o -T 1C test-compile'

BUG_STANDS, PRODUCT_IS_RIGHT = 1, 0
SPOILED = 3


def everything(apart: Collection[str]) -> list[Job]:
    """`apart` may name test methods, as CLASS#METHOD, that get a lane of their own."""
    return [*test_classes(ROOT, apart), *known_bugs(), *limits(), *upgrades(), *installations(), *tools()]


def tools() -> Iterator[Job]:
    yield Job("model", ["tools/model/check"], ROOT, MODEL_CORES, judge_exit_code)
    yield Job("lanes", [sys.executable, "-B", "-m", "unittest"], ROOT / "tools/lanes", 1, judge_exit_code)
    yield Job("peers", [sys.executable, "-B", "-m", "unittest"], ROOT / "tools/peers", 1, judge_exit_code)
    yield Job("lint/java", ["sh", "-c", JAVA_LINTERS], ROOT, COMPILER_CORES, judge_exit_code)
    for name, command in LINTERS.items():
        yield Job(f"lint/{name}", ["sh", "-c", command], ROOT, 1, judge_exit_code)


def judge_exit_code(status: int, _: str) -> Verdict:
    return Verdict(1, 0) if status == 0 else Verdict(0, 1, f"exit code {status}")


def known_bugs() -> Iterator[Job]:
    folder = ROOT / "tools/known-bugs"
    races = {script for script in folder.glob("*/*.py") if is_listed(script, folder / "races.txt")}
    for script in sorted(folder.glob("*/*.py")):
        yield Job(f"known-bugs/{script.parent.name}/{script.stem}", on_the_rig(script),
                  ROOT, SCRIPT_CORES, judge_known_bug, tries=3 if script in races else 1, limit_s=300)


def limits() -> Iterator[Job]:
    """Scripts that must pass. Each is about what a disk keeps."""
    for script in sorted((ROOT / "tools/limits").glob("*.py")):
        yield Job(f"limits/{script.stem}", on_the_rig(script), ROOT, SCRIPT_CORES, judge_exit_code, limit_s=300, on_disk=True)


def on_the_rig(script: Path) -> list[str]:
    return ["env", f"PYTHONPATH={ROOT / 'tools'}", sys.executable, "-B", str(script), str(ROOT / "cli/target/tiercast/bin/tiercast")]


def upgrades() -> Iterator[Job]:
    """Nodes start many times here, so they start as in the ITs on four cores."""
    check = 'TIERCAST_JAVA_OPTS="-XX:TieredStopAtLevel=1 -Dtiercast.noRehearsals=true" exec "$0" -B tools/outside-check/run.py'
    parts = [(f"upgrade-from-{release}", f"tools/build-earlier-release.sh {release} && ", f"upgrade --earlier target/release-{release}")
             for release in ("0.6.0", "0.7.0")]
    for name, preparation, part in *parts, ("restarts", "", "restarts"):
        yield Job(f"outside-check/{name}", ["sh", "-c", f"{preparation}{check} --part {part} --out {SCRATCH}/run", sys.executable],
                  ROOT, UPGRADE_CORES, judge_outside_check)


def installations() -> Iterator[Job]:
    for name in "walkthrough", "container", "fleet":
        yield Job(f"hosts/{name}", [sys.executable, "-B", f"tools/hosts/{name}.py"], ROOT, WAITING_CORES, judge_exit_code, limit_s=720)


def judge_outside_check(status: int, output: str) -> Verdict:
    if status == SPOILED and output.endswith("SPOILED\n"):
        return Verdict(1, 0, "broke no promise, but was too short of cores to judge times")
    return judge_exit_code(status, output)


def is_listed(script: Path, listing: Path) -> bool:
    return listing.exists() and str(script.relative_to(listing.parent)) in listing.read_text().split()


def judge_known_bug(status: int, output: str) -> Verdict:
    """Python exits with 1 for an exception too, so the rig's verdict must be there as well."""
    if status == BUG_STANDS and re.search(r"^BUG: ", output, re.MULTILINE):
        return Verdict(1, 0, "fails as expected")
    return Verdict(0, 1, "did not show its bug" if status == PRODUCT_IS_RIGHT else "could not be set up")


def test_classes(root: Path, apart: Collection[str]) -> Iterator[Job]:
    for sources in sorted([*root.glob("*/src/test/java"), *root.glob("*/*/src/test/java")]):
        module = sources.parents[2]
        for source in sorted(sources.rglob("*.java")):
            text = source.read_text(encoding="utf-8")
            if not (TEST_SUFFIX.search(source.stem) or TEST_PREFIX.match(source.stem) and TEST_MARK.search(text)):
                continue
            qualified = ".".join(source.relative_to(sources).with_suffix("").parts)
            name = f"{module.relative_to(root)}/{qualified.split('.', 3)[-1]}"
            methods = [method for method in re.findall(r"\bvoid (\w+)\(", text) if f"{name}#{method}" in apart]
            for method in methods:
                yield junit(f"{name}#{method}", module, qualified, [f"--include-methodname=.*#{method}"], least=1)
            yield junit(name, module, qualified, [f"--exclude-methodname=.*#{method}" for method in methods],
                        least=0 if methods else 1)


def junit(name: str, module: Path, test_class: str, filters: list[str], least: int) -> Job:
    target = module / "target"
    is_integration = test_class.endswith("IT")
    cores = next(cores for pattern, cores in TEST_CORES.items() if re.search(pattern, name))
    # The tests cause faults on purpose, and the nodes' complaints would bury the results.
    logging = [] if is_integration else ["-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                                         f"-Dorg.slf4j.simpleLogger.logFile={SCRATCH}/nodes.log"]
    java = str(Path(os.environ["JAVA_HOME"], "bin/java")) if "JAVA_HOME" in os.environ else "java"
    with_class_path = f'libraries=$(cat target/test.classpath) && exec "$0" -cp "{target}/test-classes:{target}/classes:$libraries" "$@"'
    command = ["sh", "-c", with_class_path, java, "-ea", "--enable-native-access=ALL-UNNAMED", *logging,
               f"-Djava.io.tmpdir={SCRATCH}", f"-Djqwik.database={SCRATCH}/jqwik", f"-Dtiercast.root={ROOT}",
               "-Djunit.jupiter.tempdir.cleanup.mode.default=ON_SUCCESS",
               "-Dtiercast.skipped=nothing", "org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner",
               "--disable-ansi-colors", "--details-theme=ascii", "--include-classname=.*", f"--select-class={test_class}", *filters]
    return Job(name, command, module, cores, partial(judge_junit, least), on_disk=bool(TESTS_ON_DISK.search(name)))


def judge_junit(least: int, status: int, output: str) -> Verdict:
    """Only a test that ran and passed counts. A skipped or aborted one fails, and so does a class that ran too few."""
    counts = {what: int(count) for count, what in re.findall(r"^\[ *(\d+) (\w+ \w+) *\]$", output, re.MULTILINE)}
    if "tests found" not in counts:
        return Verdict(0, 1, f"ended with exit code {status} and no results")
    passed = counts["tests successful"]
    faults = [f"{count} {what}" for what, count in counts.items() if count and what.endswith(("failed", "skipped", "aborted"))]
    if faults or status != 0 or passed < max(least, counts["tests found"]):
        return Verdict(passed, max(1, counts["tests found"] - passed), ", ".join(faults) or f"ran {passed}, with exit code {status}")
    return Verdict(passed, 0)
