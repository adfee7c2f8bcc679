#!/usr/bin/env python3
"""After one late key frame, a handoff can give a viewer its new tier and then take it away again.

Key frames are 2 s apart and in step, and there is room for both tiers. Once, the head-end is held up for 0.4 s at a
key frame. A raise comes about 60 ms before a key frame, long after the hold-up. With --control, nothing is held up."""
import sys
sys.dont_write_bytecode = True
from netlib import Broken, CONTROL, Cluster, Recorder, bridges, damage, datagrams, encode, group, http, json, main, network, now, pictures, play, tiercast, time, timed, wait_for

SECONDS = 39
HELD = [24]
MOVES = 5.5, 32  # down, which comes some seconds later, and up, which comes at once


def apply(cluster, text):
    text = json.dumps({'config': text})
    link = http.client.HTTPSConnection('127.0.0.1:7102', context=cluster.tls, timeout=20)
    link.connect()

    def send():
        link.request('PUT', '/v1/config', text, {'Authorization': 'Bearer ' + cluster.token})
        answer = link.getresponse()
        if answer.status != 200:
            raise Broken(answer.read().decode()[:300])
    return send


def case():
    args = bridges()
    video = '-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0'
    tiers = [timed(encode(f'{n}.ts', size, kbps, SECONDS, video)) for n, (size, kbps) in enumerate([('320x180', 300), ('640x360', 800)])]
    if not CONTROL:
        tiers = [[(next((h + .3 for h in HELD if h - .1 < at < h + .3), at), p) for at, p in tier] for tier in tiers]
    network(1, [500, 1100])
    cluster, recorder = Cluster(args), Recorder()
    goals = [cluster.api('/v1/config')]
    open('network.yaml', 'a').write('min_score: 3.5\n')
    tiercast('config', 'apply', 'network.yaml')
    goals.insert(0, cluster.api('/v1/config'))
    for goal in goals:
        del goal['version']
    for n in range(4):  # so that later changes take their usual time
        apply(cluster, goals[n % 2])()
    watch = cluster.watch(SECONDS - 1, 1, 'out.ts', '--bandwidth-kbps', 20000)
    play(*[datagrams(tier, group(1, n + 1)) for n, tier in enumerate(tiers)])
    wait_for(5, lambda: recorder.read()['up0'], 'no video')
    began = recorder.read()['up0'][0][0]
    for n, at in enumerate(MOVES):
        send = apply(cluster, goals[n % 2])
        time.sleep(began + at - .13 - now())
        send()
    watch.wait()
    runs = []
    for tier in 1, 2:
        times = [p[0] - began for p in recorder.read()['tv1'] if p[1] == group(1, tier)]
        starts = [b for a, b in zip([-9] + times, times) if b - a > .2]
        ends = [a for a, b in zip(times, times[1:] + [999]) if b - a > .2]
        runs += [(round(a, 2), round(b, 2), tier) for a, b in zip(starts, ends)]
    print('the line had (from, until, tier):', sorted(runs))
    shown, wrong, missing = damage('out.ts', pictures('0.ts'), pictures('1.ts'))
    if len(runs) < 3 or shown < 500:
        raise Broken(f'{len(runs) - 1} moves and {shown} pictures')
    return any(run > 4 for run in missing), f'{shown} pictures, {wrong} wrong; runs of missing pictures: {missing}'


main(case)
