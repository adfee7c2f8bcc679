#!/usr/bin/env python3
"""Behind a switch that is known to have fast leave, a swap without room for both tiers loses few pictures.

By default the upper tier arrives 100 ms ahead of the lower, and the site's first swap may lose 6 pictures. With --scene-cuts the
key frames come unevenly, and fewer than three of six swaps may lose over 10."""
import random
import sys
import time
from collections.abc import Iterator

from rig.cluster import group, network, save
from rig.multicast import bridged, play, two_tiers
from rig.script import log, main, need, tiercast
from rig.video import damage, encode, watch

SCENE_CUTS = "--scene-cuts" in sys.argv
SWAPS, SECONDS, LAG_S = (6, 60, 0.0) if SCENE_CUTS else (1, 22, 0.1)


def key_frames() -> Iterator[int]:
    """The numbers of the pictures that are key frames, at 25 a second."""
    chance, number = random.Random(4), 0
    while number < 25 * SECONDS:
        yield number
        number += 25 if not SCENE_CUTS else 50 if chance.random() < 0.4 else chance.randint(10, 45)


def case() -> tuple[bool, str]:
    keys = "-g 999 -forced-idr 1 -force_key_frames " + ",".join(f"{number / 25:.2f}" for number in key_frames())
    low = encode("low.ts", group(1, 1), "320x180", 300, SECONDS, keys)
    high = encode("high.ts", group(1, 2), "640x360", 800, SECONDS, keys)
    cluster = bridged(leave_ms=0).up()
    cluster.budget(1200 if SCENE_CUTS else 1000)
    receiver = watch(cluster, SECONDS - 2, "--bandwidth-kbps", 20000)
    play([(at + LAG_S, to, data) for at, to, data in low], high)
    for swap in range(SWAPS):
        time.sleep(7.3)
        if SCENE_CUTS:
            tiercast("config", "apply", save(network(1, two_tiers()) | ({} if swap % 2 else {"min_score": 3.5})))
        else:
            cluster.budget(1200)
    receiver.wait()

    told = log("watch")
    moves = told.count("up to") + told.count("down to")
    shown, wrong, gaps = damage("low.ts", "high.ts")
    need(moves >= (SWAPS + 1) // 2 and shown >= 9 * SECONDS, f"only {moves} moves and {shown} pictures: {told}")
    too_many = len([gap for gap in gaps if gap > 10]) >= 3 if SCENE_CUTS else wrong + sum(abs(gap) for gap in gaps) > 6
    return too_many, f"{moves} moves, {shown} pictures, {wrong} wrong, gaps of {gaps}"


main(case)
