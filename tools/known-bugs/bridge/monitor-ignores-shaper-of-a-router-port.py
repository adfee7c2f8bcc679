#!/usr/bin/env python3
"""L1, L7: the monitor takes any bridge port with mcast_router 2 for a forwarder's uplink, and so ignores its outgoing shaper.

No forwarder steers the bridge "edge". TV leaves by its port wan0, which is shaped to 2 Mbit/s and has "mcast_router 2", the usual way to make a
snooping bridge send groups to a port. Nothing comes in there. With --control the port has the default setting and floods instead."""
import sys
sys.dont_write_bytecode = True
from netlib import CONTROL, ENCODER, Cluster, Recorder, group, head_end, last_line, loose, main, network, now, sh, time


def case():
    loose()
    sh(f'''ip link add edge up type bridge
        ip link add feed-in master edge up type veth peer name feed; ip addr add {ENCODER} dev feed; ip link set feed up
        ip link add wan0 master edge up type veth peer name tv1; ip link set tv1 up
        tc qdisc add dev wan0 root tbf rate 2mbit burst 16k latency 50ms''')
    if not CONTROL:
        sh('bridge link set dev wan0 mcast_router 2')
    network(8, [500])
    head_end({group(c, 1): 500 for c in range(1, 9)})
    cluster, recorder = Cluster(monitors=1), Recorder()
    time.sleep(4)
    carried = recorder.kbps('tv1', now() - 3.3, now() - .3)
    if cluster.monitor(1, '--interface', 'wan0').poll() is not None:
        return False, 'the monitor refused to start: ' + last_line('monitor-1.log')
    time.sleep(3)
    budget = cluster.site()['budget_kbps']
    return budget > 2000, f'wan0 let {carried} kbit/s of TV out; the budget is {budget}. The monitor said: ' + open('monitor-1.log').read().strip().replace('\n', ' | ')[-200:]


main(case)
