#!/usr/bin/env python3
"""A forwarder that only counts bytes counts an old group for at most 2 s, even if it is paused.

It is paused for 5 s as a handoff begins. It is judged by its counters, and nothing that it says after the pause may show
the handoff. With --control it is not paused."""
import signal, sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main


class CountingRig(Rig):
    def _delivered(self, event):
        if counters := event.child(6):
            self.note("counters", at=counters[1] / 1e6, kbit=counters[2] / 125, load=counters[3])
        super()._delivered(event)


def play(launcher, control):
    with CountingRig(launcher, {"sites": [{"site": 0, "uplink_mbps": 100}], "channels": [channel(1, (1000, 2.5), (3000, 4.3))]}) as rig:
        rig.budget(0, 1000)
        viewer = rig.watching(0, 1)
        time.sleep(2)
        rig.budget(0, None)
        if not rig.wait(lambda: rig.tables[0].get(viewer.id, (0, 0, 0, 0))[3], 20, 0.002):
            raise SetUpFailed("no handoff began")
        if not control:
            rig.signal("f", signal.SIGSTOP)
            time.sleep(5)
            rig.signal("f", signal.SIGCONT)
        time.sleep(4)
        log = list(rig.log)
        shown = [e["at"] for e in log if e["kind"] == "delivery" and viewer.id in e["rows"] and e["rows"][viewer.id][3]]
        counts = [e for e in log if e["kind"] == "counters"]
        began, last = shown[0], counts[-1]
        first = [e for e in counts if e["at"] < began][-1]
        old = (last["kbit"] - first["kbit"] - 3000 * (last["at"] - began)) / 1000 - (began - first["at"])
        latest = max(shown + [e["at"] for e in counts if e["load"] > 3000]) - began
        return old > 2 or latest > 2, f"the old group was counted for {old:.2f} s of the handoff, and last shown after {latest:.2f} s"


main(play)
