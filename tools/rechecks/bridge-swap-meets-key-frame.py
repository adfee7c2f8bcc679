#!/usr/bin/env python3
"""Behind a switch with fast leave, a swap without room for both tiers loses few pictures.

By default the upper tier arrives 100 ms ahead of the lower, and the site's first swap may lose 6 pictures. With --scene-cuts the
key frames come unevenly, and fewer than three of six swaps may lose over 10."""
import random
import sys
sys.dont_write_bytecode = True
from netlib import Broken, Cluster, bridges, damage, datagrams, encode, group, main, network, pictures, play, tiercast, time, timed

SCENE_CUTS = '--scene-cuts' in sys.argv
SWAPS, SECONDS = (6, 60) if SCENE_CUTS else (1, 22)


def key_frames():
    """The numbers of the pictures that are key frames, at 25 a second."""
    chance, number = random.Random(4), 0
    while number < 25 * SECONDS:
        yield number
        number += 25 if not SCENE_CUTS else 50 if chance.random() < .4 else chance.randint(10, 45)


def case():
    flags = bridges()
    x264 = '-c:v libx264 -preset ultrafast -g 999 -sc_threshold 0 -forced-idr 1 -force_key_frames '
    x264 += ','.join(f'{number / 25:.2f}' for number in key_frames())
    low = timed(encode('low.ts', '320x180', 300, SECONDS, x264))
    high = timed(encode('high.ts', '640x360', 800, SECONDS, x264))
    if not SCENE_CUTS:
        low = [(at + .1, packet) for at, packet in low]
    network(1, [500, 1100])
    settings = open('network.yaml').read()
    cluster = Cluster(flags)
    cluster.budget(1200 if SCENE_CUTS else 1000)
    receiver = cluster.watch(SECONDS - 2, 1, 'out.ts', '--bandwidth-kbps', 20000)
    play(datagrams(low, group(1, 1)), datagrams(high, group(1, 2)))
    for swap in range(SWAPS):
        time.sleep(7.3)
        if SCENE_CUTS:
            open('network.yaml', 'w').write(settings + ('' if swap % 2 else 'min_score: 3.5\n'))
            tiercast('config', 'apply', 'network.yaml')
        else:
            cluster.budget(1200)
    receiver.wait()

    told = open('out.ts.log').read()
    moves = told.count('up to') + told.count('down to')
    shown, wrong, gaps = damage('out.ts', pictures('low.ts'), pictures('high.ts'))
    if moves < (SWAPS + 1) // 2 or shown < 9 * SECONDS:
        raise Broken(f'only {moves} moves and {shown} pictures: {told}')
    too_many = len([gap for gap in gaps if gap > 10]) >= 3 if SCENE_CUTS else wrong + sum(map(abs, gaps)) > 6
    return too_many, f'{moves} moves, {shown} pictures, {wrong} wrong, gaps of {gaps}'


main(case)
