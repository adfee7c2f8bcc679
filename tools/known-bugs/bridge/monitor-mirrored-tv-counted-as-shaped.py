#!/usr/bin/env python3
"""TV that a match-all mirror takes before the redirect never reaches the shaper, but is held to its rate.

The kernel ends the search at any filter whose actions do not say "continue". The monitor must count no shaper, or refuse to
start. With --control, the mirror says "continue", and 2 Mbit/s is right."""
import sys
sys.dont_write_bytecode = True
from netlib import CONTROL, Cluster, Recorder, bridges, group, head_end, last_line, main, network, now, sh, time


def case():
    args = bridges(lines=8)
    sh(f'''ip link add ifb-up0 up type ifb; tc qdisc add dev ifb-up0 root tbf rate 2mbit burst 16k latency 50ms
        ip link add probe up type veth peer name probe-end; ip link set probe-end up
        tc qdisc add dev up0 handle ffff: ingress
        tc filter add dev up0 parent ffff: protocol all prio 10 u32 match u32 0 0 flowid 1:1 action mirred egress redirect dev ifb-up0
        tc filter add dev up0 parent ffff: protocol all prio 1 u32 match u32 0 0 action mirred egress mirror dev probe {'continue' if CONTROL else ''}''')
    network(8, [500])
    head_end({group(c, 1): 500 for c in range(1, 9)})
    cluster, recorder = Cluster(args, monitors=1), Recorder()
    viewers = [cluster.viewer(n) for n in range(1, 9)]
    for n, viewer in enumerate(viewers, 1):
        viewer.join(n)
    time.sleep(4)
    carried = sum(recorder.kbps(f'tv{n}', now() - 3.3, now() - .3) for n in range(1, 9))
    if cluster.monitor(1, '--interface', 'up0').poll() is not None:
        return False, 'the monitor refused to start: ' + last_line('monitor-1.log')
    time.sleep(2)
    budget, parked = cluster.site()['budget_kbps'], sum(viewer.assignment['state'] == 'parked' for viewer in viewers)
    return budget < .85 * carried, f'the lines received {carried} kbit/s of TV; the monitor then set the budget to {budget}, and {parked} of 8 viewers were parked'


main(case)
