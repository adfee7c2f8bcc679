#!/usr/bin/env python3
"""M5: a restart of the host's firewall makes the forwarder drop an uplink that no query has harmed.

The upstream switch has a static entry that sends the site one more group, from the start. The firewall is stopped (flush ruleset) and started
a second later (flush ruleset again, as Debian's file begins), up to three times.
No query reaches the switch. With --control it is flushed only once each time."""
import sys
sys.dont_write_bytecode = True
from netlib import CONTROL, Cluster, Recorder, bridges, group, head_end, logged, main, network, now, sh, time


def case():
    args = bridges(lines=1)
    sh(f'bridge mdb add dev core port down0 grp {group(9, 1)} permanent')
    network(2, [500])
    head_end({group(1, 1): 500, group(2, 1): 500, group(9, 1): 200})
    cluster, recorder = Cluster(args), Recorder()
    cluster.viewer(1).join(1)
    time.sleep(4)
    began = now()
    for _ in range(3):
        if not logged('forwarder.log', 'dropping up0'):
            sh('nft flush ruleset' + ('' if CONTROL else '; sleep 1.1; nft flush ruleset'))
            time.sleep(6.3)
    flood = sum(p[0] > began and p[1] == group(2, 1) for p in recorder.read()['up0'])
    gap, _ = recorder.longest_gap('tv1', began, now() - .3)
    dropped = logged('forwarder.log', 'dropping up0')
    return gap > .4 and not flood, f"{flood} flooded datagrams came; the uplink was {'' if dropped else 'not '}dropped; the viewer got nothing for {gap:.2f} s"


main(case)
