#!/usr/bin/env python3
"""When the encoder of a viewer's tier dies, its port has another tier within 500 ms, and it returns when the encoder does.

The site carries no other group. With --full its budget has room for only one tier, so the encoder dies just once. With --paced
the receiver reports no capacity. With --still nothing dies: the picture freezes and the sound pauses, and nobody may move."""
import sys
sys.dont_write_bytecode = True
from netlib import Broken, Cluster, Recorder, bridges, damage, datagrams, encode, group, main, network, pictures, play, timed

FULL, PACED, STILL = (flag in sys.argv for flag in ('--full', '--paced', '--still'))
OUTAGES = [] if STILL else [(10.3, 99.0)] if FULL else [(10.3, 16.0), (30.8, 37.0)]
SECONDS = 25 if STILL or FULL else 58


def case() -> tuple[bool, str]:
    flags = bridges()
    more = '-vf "drawbox=t=fill:enable=\'between(t,8,18)\'" -af "aselect=\'not(between(t,8,18))\'"' if STILL else ''
    low = timed(encode('low.ts', '320x180', 300, SECONDS, more=more))
    high = timed(encode('high.ts', '640x360', 800, SECONDS, more=more))
    network(1, [500, 1100])
    cluster = Cluster(flags)
    cluster.budget(1200 if FULL else 10000)
    recorder = Recorder()
    watch = cluster.watch(SECONDS - 2, 1, 'out.ts', *([] if PACED else ['--bandwidth-kbps', 20000]))
    living = [each for each in datagrams(high, group(1, 2)) if not any(start <= each[0] < end for start, end in OUTAGES)]
    play(datagrams(low, group(1, 1)), living)
    watch.wait()
    got = recorder.read()['tv1']
    if not got:
        raise Broken('no video came')
    if STILL:
        moved = any(packet[1] == group(1, 1) for packet in got)
        pause = recorder.longest_gap('tv1', got[0][0], got[-1][0])[0]
        return moved, f'the longest pause was {pause * 1000:.0f} ms, and the viewer was {"" if moved else "not "}moved'
    gaps = [round((after[0] - before[0]) * 1000) for before, after in zip(got, got[1:]) if after[0] - before[0] > .2]
    with open('out.ts.log') as log:
        returns = log.read().count('up to 1100')
    _, wrong, missing = damage('out.ts', pictures('low.ts'), pictures('high.ts'))
    failed = len(gaps) != len(OUTAGES) or max(gaps) > 500 or returns != (0 if FULL else len(OUTAGES))
    return failed, f'no packets for {gaps} ms; runs of missing pictures: {missing}; {wrong} wrong; {returns} returns'


main(case)
