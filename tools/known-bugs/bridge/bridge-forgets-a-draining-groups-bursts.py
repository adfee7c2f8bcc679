#!/usr/bin/env python3
"""M8, B2a: the gap between a left group's bursts is forgotten while it drains, so a join overfills the uplink.

The budget fits four groups. Channel 1 comes a picture at a time (every 40 ms), and the three neighbours' channels are paced. The switch
has no fast leave. Viewer 1 watches channel 1 for 8 s and turns to channel 5, eight times. With --control all channels come in bursts."""
import sys
sys.dont_write_bytecode = True
from netlib import CONTROL, Broken, Cluster, Recorder, bridges, group, main, network, now, play, time

DATAGRAM, SECONDS = (b'\x47\x1f\xff\x10' + bytes(184)) * 7, 150


def stream(channel, bursts):
    return [((n - n % 7 if bursts else n) * .04 / 7, group(channel, 1), DATAGRAM) for n in range(SECONDS * 175)]


def case():
    args = bridges(lines=4, fast_leave=False)
    network(5, [2000])
    cluster, recorder = Cluster(args), Recorder()
    play(*(stream(c, CONTROL or c == 1) for c in range(1, 6)))
    cluster.budget(8400)
    viewers = [cluster.viewer(n) for n in range(1, 5)]
    for n, viewer in enumerate(viewers, 1):
        viewer.join(n)
    overlaps, peak = [], 0
    for _ in range(8):
        viewers[0].join(1)
        time.sleep(9.3)
        began = now()
        viewers[0].join(5)
        time.sleep(3.4)
        seen = [p for p in recorder.read()['up0'] if p[0] > began]
        old, new = ([p[0] for p in seen if p[1] == group(c, 1)] for c in (1, 5))
        if not old or not new:
            raise Broken('a group did not come')
        overlaps.append(round(max(0, old[-1] - new[0]), 2))
        if overlaps[-1] > .3:
            peak = max(peak, round(sum(p[3] for p in seen if new[0] <= p[0] < old[-1]) * .008 / (old[-1] - new[0])))
        if sum(each > .3 for each in overlaps) >= 3:
            break
    return peak > 8400, f'both groups were on the uplink for {overlaps} s' + (f', at up to {peak} kbit/s of a budget of 8400' if peak else '')


main(case)
