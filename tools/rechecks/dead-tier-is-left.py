#!/usr/bin/env python3
"""When the encoder of a viewer's tier dies, its port has another tier within 500 ms, and it returns when the encoder does.

The site carries no other group. With --full its budget has room for only one tier, so the encoder dies just once, and the move
may take 3.5 s behind a switch that is known to have fast leave. With --paced the receiver reports no capacity. With --still
nothing dies: the picture freezes and the sound pauses, and nobody may move."""
import sys

from rig.cluster import group
from rig.multicast import Recorder, bridged, play
from rig.script import log, main, need
from rig.video import damage, encode, watch

FULL, PACED, STILL = (flag in sys.argv for flag in ("--full", "--paced", "--still"))
OUTAGES = [] if STILL else [(10.3, 99.0)] if FULL else [(10.3, 16.0), (30.8, 37.0)]
SECONDS = 25 if STILL or FULL else 58
FREEZE = """ -vf "drawbox=t=fill:enable='between(t,8,18)'" -af "aselect='not(between(t,8,18))'" """


def case() -> tuple[bool, str]:
    low = encode("low.ts", group(1, 1), "320x180", 300, SECONDS, "-g 25" + FREEZE * STILL)
    high = encode("high.ts", group(1, 2), "640x360", 800, SECONDS, "-g 25" + FREEZE * STILL)
    cluster = bridged(leave_ms=0 if FULL else None).up()
    cluster.budget(1200 if FULL else 10000)
    recorder = Recorder()
    receiver = watch(cluster, SECONDS - 2, *([] if PACED else ["--bandwidth-kbps", 20000]))
    play(low, [each for each in high if not any(start <= each[0] < end for start, end in OUTAGES)])
    receiver.wait()
    got = need(recorder.read("tv1"), "no video came")
    if STILL:
        moved = any(packet.group == group(1, 1) for packet in got)
        pause = recorder.longest_gap_s("tv1", got[0].at, got[-1].at)
        return moved, f"the longest pause was {pause * 1000:.0f} ms, and the viewer was {'' if moved else 'not '}moved"
    gaps = [round((after.at - before.at) * 1000) for before, after in zip(got, got[1:]) if after.at - before.at > 0.2]
    returns = log("watch").count("up to 1100")
    _, wrong, missing = damage("low.ts", "high.ts")
    failed = len(gaps) != len(OUTAGES) or max(gaps) > (3500 if FULL else 500) or returns != (0 if FULL else len(OUTAGES))
    return failed, f"no packets for {gaps} ms; runs of missing pictures: {missing}; {wrong} wrong; {returns} returns"


main(case)
