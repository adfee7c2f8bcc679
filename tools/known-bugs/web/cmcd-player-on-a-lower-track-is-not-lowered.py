#!/usr/bin/env python3
"""players.md: "A player that still fetches a lower tier's track 9 s after it joined or was raised is lowered to that tier."

Each channel has the low rungs of Apple's authoring ladder, up to a different top. A paced player joins it at the top, and for 35 s
fetches only one lower rung, whose br is exactly that tier's rate. With --control every rate is four times as high."""
import sys
import time

sys.dont_write_bytecode = True
from rig import call, main, need

SCALE = 4 if "--control" in sys.argv else 1
# The ladder, and the rung that the player fetches.
CASES = [([145, 365, 730], 365), ([365, 730, 1100], 730), ([365, 730, 1100, 2000], 365), ([1200, 2000, 2400], 2000)]
NETWORK = "sites: [{site: 0-7, uplink_mbps: 1000}]\nchannels:\n" + "".join(
    f"  - {{number: {n}, name: c{n}, tiers: [" + ", ".join(
        f"{{kbps: {k * SCALE}, height: {360 + 120 * i}, fps: 25, codec: h264, scores: {{tv: {2 + i * 0.4:.1f}}}}}"
        for i, k in enumerate(ladder)) + "]}\n" for n, (ladder, _) in enumerate(CASES, 1))


def check(cluster, control):
    cluster.start()
    agent, tickets, tiers = cluster.agents["a"], {}, {}
    for n, (ladder, _) in enumerate(CASES, 1):
        tickets[n] = cluster.ticket(n)
        tiers[n] = [call(agent, "tune", tickets[n], {"channel": n, "device": "tv", "bandwidth_kbps": 50000})[1]["assignment"]["kbps"]]
        need(tiers[n] == [ladder[-1] * SCALE], f"viewer {n} joined at {tiers[n]}")
    for _ in range(35):
        for n, (_, rung) in enumerate(CASES, 1):
            track = rung * SCALE
            answer = call(agent, f"cmcd?CMCD=br%3D{track}%2Cmtp%3D{track}%2Cbl%3D3000%2Cot%3Dv", tickets[n])[1]
            need("unmeasured" not in answer, str(answer))
            if answer["assignment"]["kbps"] != tiers[n][-1]:
                tiers[n].append(answer["assignment"]["kbps"])
        time.sleep(1)
    rows = [(rung * SCALE, tiers[n]) for n, (_, rung) in enumerate(CASES, 1)]
    wrong = sum(track not in held for track, held in rows)
    return bool(wrong), f"{wrong} of 4 were never lowered to their track; (track, tiers held): {rows}"


main(check, network=NETWORK)
