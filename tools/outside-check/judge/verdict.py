"""Runs every check. A run fails for a broken promise, and also if it tested too little or was starved."""

from __future__ import annotations

import collections
import dataclasses
from collections.abc import Callable, Iterable
from types import ModuleType

from judge import budget, cut_off, durable, failover, fallback, fresh, handoff, never_dropped, overrides, priority
from judge import chain, orders, recovery, standby, starved
from judge.evidence import Evidence

PROMISES: tuple[ModuleType, ...] = (
    durable,
    budget,
    handoff,
    never_dropped,
    priority,
    recovery,
    overrides,
    fresh,
    cut_off,
)
PROMISES += fallback, failover, standby, chain, orders
EXAMPLES = 3


@dataclasses.dataclass
class Tally:
    """What one part came to."""

    cases: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    broken: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    hard_cases: dict[str, int] = dataclasses.field(default_factory=dict)
    controllers_killed: int = 0
    lines: list[str] = dataclasses.field(default_factory=list)
    problems: list[str] = dataclasses.field(default_factory=list)
    spoiled: bool = False


@dataclasses.dataclass
class Verdict:
    lines: list[str]
    problems: list[str]
    spoiled: bool  # its time limits said too little

    def passed(self) -> bool:
        return not (self.problems or self.spoiled)

    def text(self) -> str:
        outcome = "FAILED" if self.problems else "SPOILED" if self.spoiled else "PASSED"
        return "\n".join([*self.lines, "", *self.problems, outcome])


def _checks() -> Iterable[tuple[str, Callable, int]]:
    for promise in PROMISES:
        for check, least in promise.CHECKS.items():
            yield f"{promise.__name__.split('.')[-1]}: {check.__name__.replace('_', ' ')}", check, least


def tally(part: str, events: Iterable[dict]) -> Tally:
    evidence, result = Evidence(events), Tally()
    for name, check, _ in _checks():
        cases = list(check(evidence))
        broken = [case for case in cases if case]
        result.cases[name], result.broken[name] = len(cases), len(broken)
        result.problems += [f"{name}: {case}" for case in broken[:EXAMPLES]]
    result.hard_cases = failover.hard_cases(evidence) | fallback.hard_cases(evidence)
    _describe(part, evidence, result)
    result.problems = [f"[{part}] {problem}" for problem in result.problems]
    return result


def verdict(tallies: list[Tally], whole: bool, short: bool) -> Verdict:
    """Only a whole or a short run can be too thin, since a part alone leaves some checks without a case."""
    lines, thin = [f"{'':<66}{'cases':>8}{'broken':>8}"], []
    for name, _, least in _checks():
        cases, needed = sum(t.cases[name] for t in tallies), max(least, 1) if whole else least if short else 0
        lines.append(f"{name:<66}{cases:>8}{sum(t.broken[name] for t in tallies):>8}")
        thin += [f"{name} needs {needed} cases"] if cases < needed else []
    lines.append("")
    for case in tallies[0].hard_cases:
        count = sum(t.hard_cases[case] for t in tallies)
        lines.append(f"{case.capitalize()}: {count}")
        thin += [f"no {case}"] if whole and not count else []
    if (whole or short) and not any(t.controllers_killed for t in tallies):
        thin.append("no controller was killed")
    problems = [problem for t in tallies for problem in t.problems] + [f"too thin: {what}" for what in thin]
    return Verdict(lines + [line for t in tallies for line in t.lines], problems, any(t.spoiled for t in tallies))


def _describe(part: str, evidence: Evidence, result: Tally) -> None:
    sent = ", ".join(f"{len(evidence.all(kind))} {kind}s" for kind in ("report", "request", "answer"))
    result.spoiled = evidence.starvation.spoils_the_run
    result.lines += [
        "",
        f"[{part}] {len(evidence.people)} viewers, {sent}, in {evidence.run_s:.0f} s.",
        f"A site was short of a core for {evidence.starvation.share:.0%} of that."
        + f" Over {starved.MOST_SHARE:.0%} spoils the run: repeat it with more cores." * result.spoiled,
    ]
    faults = [fault for fault in evidence.all("fault") if fault["what"] != "copy"]
    fired = collections.Counter((f["node"].split("-")[0], f["what"]) for f in faults if f["fired"])
    result.controllers_killed = sum(role == "controller" and what.startswith("kill") for role, what in fired)
    for role in ("controller", "agent", "owner", "forwarder"):
        if counts := [f"{what} ({count})" for (of, what), count in sorted(fired.items()) if of == role]:
            result.lines.append(f"Faults of {role}s: {'; '.join(counts)}")
    result.lines += standby.figures(evidence)
    result.problems += [f"did not fire: {f['what']} of {f['node']}" for f in faults if not f["fired"]]
    result.problems += [f"trouble: {trouble['what']}" for trouble in evidence.all("trouble")[:EXAMPLES]]
    result.problems += [f"viewer {bad['viewer']} got a wrong tag" for bad in evidence.all("bad_tag")[:EXAMPLES]]
