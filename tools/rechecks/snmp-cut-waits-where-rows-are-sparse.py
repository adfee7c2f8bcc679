#!/usr/bin/env python3
"""With stable_indexes, a cut at a large device counts at once, though its ifIndex values have gaps.

The device has 4,000 interfaces, takes 2 ms for a value, gives its sysUpTime and never changes its table. Its rows are 512 apart, as on
switches that put slot and port into ifIndex. One of two uplinks goes down, twice. With --control the rows are 1, 2, 3 and so on."""
import sys
import threading
sys.dont_write_bytecode = True
from netlib import CONTROL, Broken, Cluster, Switch, last_line, main, network, now, snmp_file, time, wait_for

UP_TIME, IF_NUMBER = (1, 3, 6, 1, 2, 1, 1, 3, 0), (1, 3, 6, 1, 2, 1, 2, 1, 0)
STEP = 1 if CONTROL else 512


def case():
    network(1, [500], uplink_mbps=10000)
    cluster = Cluster(monitors=1)
    switch = Switch({n * STEP: (f'eth{n}', 1, 1000) for n in range(1, 4001)}, seconds_per_value=.002)
    (cells, order), booted = switch.table, now() - 86400
    cells[IF_NUMBER], cells[UP_TIME] = switch.number(2, 4000), switch.number(0x43, 8640000)
    order[:0] = [UP_TIME, IF_NUMBER]

    def clock():
        while True:
            cells[UP_TIME] = switch.number(0x43, int((now() - booted) * 100))
            time.sleep(.05)
    threading.Thread(target=clock, daemon=True).start()
    if cluster.monitor(1, '--snmp', snmp_file(['eth1', 'eth2'], 'stable_indexes: true')).poll() is not None:
        raise Broken(last_line('monitor-1.log'))
    waits = []
    for _ in range(2):
        cells[switch.STATUS + (2 * STEP,)] = switch.number(2, 1)
        wait_for(60, lambda: cluster.site()['budget_kbps'] == 1880000, 'the budget did not follow the two uplinks')
        time.sleep(3)
        cells[switch.STATUS + (2 * STEP,)] = switch.number(2, 2)
        began = now()
        wait_for(40, lambda: cluster.site()['budget_kbps'] == 940000)
        waits.append(round(now() - began, 1))
    return max(waits) > 3, f'with polls 250 ms apart, the cuts reached the budget after {waits} s'


main(case)
