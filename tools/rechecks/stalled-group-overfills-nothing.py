#!/usr/bin/env python3
"""Behind a switch without fast leave, a full site's uplink never carries two groups because one of them has stalled.

The viewer's group stalls just as the viewer changes channel, which is the forwarder's first leave. With --probe the viewer
stays, and its group stalls twice, so that the site may want to hear the channel's other tier."""
import sys
import time
from collections import defaultdict

from rig.cluster import group
from rig.multicast import Recorder, bridged, padding, play
from rig.script import main, need, now, sh

PROBE = "--probe" in sys.argv
WATCHED = group(1, 2 if PROBE else 1)
STALLS = [(10.0, 10.26), (14.0, 18.0)] if PROBE else [(10.0, 10.9)]


def case() -> tuple[bool, str]:
    cluster = bridged(channels=2, upper_kbps=600)
    sh("bridge link set dev down0 fastleave off")
    cluster.up().budget(600 if PROBE else 500)
    recorder, began = Recorder(), now()
    stalling = [each for each in padding(WATCHED, 500) if not any(start <= each[0] < end for start, end in STALLS)]
    play(stalling, padding(group(1, 1 if PROBE else 2), 500), padding(group(2, 1), 500))
    viewer = cluster.player(1).join(1)
    need(now() < began + 7, "the join took too long")
    time.sleep(began + STALLS[0][0] - now())
    if PROBE:
        need(viewer.kbps == 600, "the viewer never got the upper tier")
    else:
        viewer.tune(2)
    time.sleep(22 if PROBE else 8)

    by_tenth = defaultdict(set)
    for packet in recorder.read("up0"):
        by_tenth[int(packet.at * 10)].add(packet.group)
    shared = sum(len(groups) > 1 for groups in by_tenth.values())
    plays = recorder.kbps("tv1", now() - 1, now()) > 0
    return shared > 0 or not plays, f"the uplink carried two groups in {shared} tenths of a second; {plays=}"


main(case)
