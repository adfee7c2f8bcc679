"""Has viewers change channel for some seconds, and prints how often each site gave each answer.

It runs on a test host, with the package's Python viewer on its path. Its input is the output of `tiercast ticket --table`.
"""
import csv
import importlib
import itertools
import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

example = importlib.import_module("viewer")
OUTCOME, REASON = 3, 4
WATCHES_S = 0.5


def zap(row: dict[str, str], until: float) -> Counter[str]:
    site = row["site"]
    viewer = example.Viewer(example.Ticket(row["ticket"]), f"s{site}:7500", "tv", 20_000, lambda *assignment: None)
    answers: Counter[str] = Counter()
    channels = itertools.cycle((1, 2, 3))
    while time.monotonic() < until:
        answer = viewer.tune(next(channels), within_s=60) or {}
        answers[f"site {site}: " + ("admitted" if answer.get(OUTCOME) == example.ADMITTED else f"{example.REASONS.get(answer.get(REASON))}")] += 1
        viewer.run(WATCHES_S)
    viewer.tune(0, within_s=60)
    return answers


def main() -> None:
    rows = list(csv.DictReader(sys.stdin))
    with ThreadPoolExecutor(len(rows)) as threads:
        print(json.dumps(sum(threads.map(zap, rows, itertools.repeat(time.monotonic() + float(sys.argv[1]))), Counter())))


if __name__ == "__main__":
    main()
