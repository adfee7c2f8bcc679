#!/usr/bin/env python3
"""An admitted viewer always holds a group.

One early byte of the forwarder's log is flipped, and it restarts while its agent is paused. With --control no byte is flipped.
"""
import signal, sys, time
sys.dont_write_bytecode = True
from rig import Rig, SetUpFailed, channel, main, now


def play(launcher, control):
    with Rig(launcher, {"sites": [{"site": "0-3", "uplink_mbps": 100}], "channels": [channel(1, (1000, 4.3))]}) as rig:
        viewers = [rig.watching(site, 1) for site in range(4) for _ in range(3)]
        rig.signal("a0", signal.SIGSTOP)
        rig.kill("f")
        if not control:
            with open(max((p for p in (rig.folder / "data/f").rglob("*") if p.is_file()), key=lambda p: len(p.read_bytes().rstrip(b"\0"))), "r+b") as log:
                data = log.read(1 << 20).rstrip(b"\0")
                log.seek(len(data) // 2)
                log.write(bytes([data[len(data) // 2] ^ 255]))
        time.sleep(0.5)
        since = now()
        rig.start("f")
        if not rig.wait(lambda: any(e["kind"] == "delivery" and e["t"] > since for e in list(rig.log)), 60):
            raise SetUpFailed("the forwarder did not come back")
        time.sleep(3)
        dark = [viewer for viewer in viewers if viewer.id not in rig.tables[viewer.site]]
        sites = len({viewer.site for viewer in dark})
        return sites > 1, f"{len(dark)} of {len(viewers)} admitted viewers, at {sites} of 4 sites, are in no group"


main(play)
