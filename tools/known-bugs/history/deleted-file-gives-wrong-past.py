"""One of three controllers lacks a file of viewers' events. The others have it, so the answer must stay right.

The file is damaged, set aside by the controller, and then deleted. With `--missing` it simply goes. The control deletes nothing.
"""
import sys
import time
from pathlib import Path

from rig.cluster import Cluster, network
from rig.script import CONTROL, main, need, now, until


def case() -> tuple[bool, str]:
    cluster = Cluster(network(), controllers=3).up()
    player = cluster.player(77).join(2)
    time.sleep(62 - now() % 60)
    player.join(1)
    time.sleep(3)
    at_ms = int(now() * 1000)
    question = f"history/viewers/77?site=0&at_ms={at_ms}"
    time.sleep(65 - now() % 60)
    before = cluster.api(question)
    need(before.get("place"), f"no place: {before}")
    for name in cluster.controllers:  # only the shard's leader is asked
        folder = Path(f"data/{name}/history/viewer_events")
        file = until("the minute is written", lambda: sorted(folder.glob("*.parquet")))[-1]
        sound = file.read_bytes()
        if "--missing" in sys.argv:
            gone = file
        else:
            file.write_bytes(sound[:100] + bytes([sound[100] ^ 1]) + sound[101:])
            need(cluster.api(question).get("place") == before["place"], "the damage itself changed the answer")
            gone = file.with_suffix(".damaged")
        hit = gone.exists()
        if hit and not CONTROL:
            gone.unlink()
        after = cluster.api(question)
        if after.get("place") != before["place"]:
            gaps = [gap for gap in after["gaps"] if gap["from_ms"] <= at_ms < gap["to_ms"]]
            return True, f"without {gone}: {after['explanation']} Gaps at that time: {gaps}"
        if hit and gone != file:
            break
        file.write_bytes(sound)
    return False, before["explanation"]


main(case)
