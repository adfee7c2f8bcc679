#!/usr/bin/env python3
"""A tier that sends twice its rate is charged for it, at the lower priority's cost. Disabling it for a while moves its viewer."""
import sys
import time
sys.dont_write_bytecode = True
from netlib import Cluster, Recorder, bridges, group, head_end, main, network, now, tiercast, wait_for

BUDGET_KBPS = 4600


def case() -> tuple[bool, str]:
    flags = bridges(2)
    network(2, [500, 2000])
    cluster = Cluster(flags)
    cluster.budget(BUDGET_KBPS)
    head_end({group(1, 1): 500, group(1, 2): 4000, group(2, 1): 500, group(2, 2): 2000}, seconds=90)
    recorder = Recorder()
    premium, basic = cluster.viewer(1, 'premium'), cluster.viewer(2, 'basic')
    premium.join(1)
    basic.join(2)
    wait_for(10, lambda: premium.assignment['kbps'] == basic.assignment['kbps'] == 2000, 'the viewers did not get the upper tier')
    began = now()
    wait_for(15, lambda: basic.assignment['kbps'] == 500)
    refit = now() - began
    time.sleep(8)
    carried = recorder.kbps('up0', now() - 5, now())
    fits = carried <= BUDGET_KBPS and premium.assignment['kbps'] == 2000

    tiercast('channel', 1, '--disable-tier', 2000, '--for', '6s')
    left = wait_for(2, lambda: premium.assignment['kbps'] == 500)
    explained = 'has been disabled' in ' '.join(tiercast('why', premium.number, '--site', 0).split())
    returned = wait_for(15, lambda: premium.assignment['kbps'] == 2000)
    seen = f'refitted after {refit:.1f} s to {carried} of {BUDGET_KBPS} kbit/s; once disabled: {left=}, {explained=}, {returned=}'
    return not (fits and left and explained and returned), seen


main(case)
