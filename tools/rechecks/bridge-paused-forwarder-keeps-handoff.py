#!/usr/bin/env python3
"""A line carries two groups for at most 2 s, and is never dark, while the forwarder is paused or dead.

The forwarder is paused for 5 s as one handoff begins, and killed for 5 s as another does. The streams have no key frames, so
each handoff runs to its deadline. It is judged by the packets on the lines. With --control the forwarder is left alone."""
import signal
import time

from rig.cluster import group
from rig.multicast import Recorder, bridged, padding, play
from rig.script import CONTROL, background, main, now, until


def case() -> tuple[bool, str]:
    cluster = bridged(lines=2, channels=2)
    play(*(padding(group(c, t), kbps, key_every_s=1000, seconds=300) for c in (1, 2) for t, kbps in ((1, 500), (2, 1100))))
    cluster.up()
    recorder, seen, wrong = Recorder(), [], False
    for n, how in (1, signal.SIGSTOP), (2, signal.SIGKILL):
        cluster.budget(500 + 1100 * (n - 1))
        cluster.player(n, "basic" if n == 2 else "standard").join(n)
        time.sleep(2)
        began, old, new = now(), group(n, 1), group(n, 2)
        background(cluster.budget, 9000)
        until("a handoff begins", lambda: {old, new} <= {p.group for p in recorder.read(f"tv{n}") if p.at > now() - 0.1}, 40)
        if not CONTROL:
            cluster.signal("f0", how)
        time.sleep(5)
        back = now()
        if not CONTROL:
            cluster.signal("f0", signal.SIGCONT) if n == 1 else cluster.start("f0")
        time.sleep(8)
        line = [p for p in recorder.read(f"tv{n}") if p.at > began]
        first = min(p.at for p in line if p.group == new)
        both = max(p.at for p in line if p.group == old) - first
        late = [f"{p.at - back:+.3f}" for p in line if p.group == old and p.at > first + 2]
        dark = recorder.longest_gap_s(f"tv{n}", began, now() - 0.3)
        wrong |= both > 2 or dark > 0.3
        seen.append(f"{how.name}: two groups for {both:.2f} s, longest silence {dark:.2f} s")
        if late:
            seen.append(f"{len(late)} late packets of {old}, the first at {' '.join(late[:10])} s from the forwarder's return")
    return wrong, "; ".join(seen)


main(case)
