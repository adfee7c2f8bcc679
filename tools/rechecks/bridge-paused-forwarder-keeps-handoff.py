#!/usr/bin/env python3
"""A line carries two groups for at most 2 s, and is never dark, while the forwarder is paused or dead.

The forwarder is paused for 5 s as one handoff begins, and killed for 5 s as another does. The streams have no key frames, so
each handoff runs to its deadline. It is judged by the packets on the lines. With --control the forwarder is left alone."""
import sys
sys.dont_write_bytecode = True
from netlib import CONTROL, Cluster, Recorder, bridges, group, head_end, main, network, now, signal, threading, time, wait_for


def case():
    args = bridges(lines=2)
    network(2, [500, 1100])
    head_end({group(c, t): kbps for c in (1, 2) for t, kbps in ((1, 500), (2, 1100))}, key_every=1000)
    cluster, recorder = Cluster(args), Recorder()
    seen, stands = [], False
    for n, how in (1, signal.SIGSTOP), (2, signal.SIGKILL):
        cluster.budget(500 + 1100 * (n - 1))
        cluster.viewer(n, 'basic' if n == 2 else 'standard').join(n)
        time.sleep(2)
        began = now()
        threading.Thread(target=cluster.budget, args=(9000,), daemon=True).start()
        wait_for(40, lambda: {group(n, 1), group(n, 2)} <= {p[1] for p in recorder.read()[f'tv{n}'] if p[0] > now() - .1}, 'no handoff began')
        if not CONTROL:
            cluster.nodes['forwarder'].send_signal(how)
        time.sleep(5)
        if not CONTROL:
            cluster.nodes['forwarder'].send_signal(signal.SIGCONT) if n == 1 else cluster.start('forwarder')
        time.sleep(8)
        line = [p for p in recorder.read()[f'tv{n}'] if p[0] > began]
        both = max(p[0] for p in line if p[1] == group(n, 1)) - min(p[0] for p in line if p[1] == group(n, 2))
        dark = recorder.longest_gap(f'tv{n}', began, now() - .3)[0]
        stands |= both > 2 or dark > .3
        seen.append(f'{how.name}: two groups for {both:.2f} s, longest silence {dark:.2f} s')
    return stands, '; '.join(seen)


main(case)
