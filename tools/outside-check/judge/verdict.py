"""Runs every check. A run fails for a broken promise, and also if it tested too little."""

import collections

from judge import budget, cut_off, durable, failover, fresh, handoff, never_dropped, priority, recovery, standby
from judge.evidence import Evidence

PROMISES = (durable, budget, handoff, never_dropped, priority, recovery, fresh, cut_off, failover, standby)
EXAMPLES = 3


class Verdict:
    def __init__(self):
        self.lines, self.problems = [], []

    def passed(self):
        return not self.problems

    def text(self):
        return "\n".join([*self.lines, "", *self.problems, "PASSED" if self.passed() else "FAILED"])


def judge(events):
    evidence, verdict = Evidence(events), Verdict()
    whole = any(run["whole"] for run in evidence.all("run"))
    verdict.lines.append(f"{'':<58}{'cases':>8}{'broken':>8}")
    for promise in PROMISES:
        for check, least in promise.CHECKS.items():
            name = f"{promise.__name__.split('.')[-1]}: {check.__name__.replace('_', ' ')}"
            cases = list(check(evidence))
            broken = [case for case in cases if case]
            verdict.lines.append(f"{name:<58}{len(cases):>8}{len(broken):>8}")
            verdict.problems += [f"{name}: {case}" for case in broken[:EXAMPLES]]
            if len(cases) < least or (whole and not cases):
                verdict.problems.append(f"too thin: {name} needs {max(least, 1)} cases")
    _judge_the_run(evidence, verdict, whole)
    return verdict


def _judge_the_run(evidence, verdict, whole):
    faults = [fault for fault in evidence.all("fault") if fault["what"] != "copy"]
    fired = collections.Counter((f["node"].split("-")[0], f["what"]) for f in faults if f["fired"])
    verdict.lines.append("")
    for role in ("controller", "agent", "owner", "forwarder"):
        counts = [f"{what} ({count})" for (of, what), count in sorted(fired.items()) if of == role]
        verdict.lines.append(f"Faults of {role}s: {'; '.join(counts) or 'none'}")
    for case, count in failover.hard_cases(evidence).items():
        verdict.lines.append(f"{case.capitalize()}: {count}")
        if not count and whole:
            verdict.problems.append(f"too thin: no {case}")
    verdict.lines += standby.figures(evidence)
    sent = ", ".join(f"{len(evidence.all(kind))} {kind}s" for kind in ("report", "request", "answer"))
    stalled_s = evidence.stalled(0, float("inf"))
    verdict.lines.append(f"{len(evidence.people)} viewers, {sent}. The tool itself stalled for {stalled_s:.1f} s.")
    if limited := sum(never_dropped.within_the_stated_limit(evidence, r) for r in evidence.requests.values()):
        verdict.lines.append(
            f"Old requests of departed viewers that a new agent answered differently (a stated limit): {limited}"
        )
    verdict.problems += [f"did not fire: {f['what']} of {f['node']}" for f in faults if not f["fired"]]
    if not any(role == "controller" and what.startswith("kill") for role, what in fired):
        verdict.problems.append("too thin: no controller was killed")
    verdict.problems += [f"trouble: {trouble['what']}" for trouble in evidence.all("trouble")[:EXAMPLES]]
    verdict.problems += [f"viewer {bad['viewer']} got a wrong tag" for bad in evidence.all("bad_tag")[:EXAMPLES]]
