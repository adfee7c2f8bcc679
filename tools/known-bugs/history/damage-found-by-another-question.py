"""Several questions meet one damaged history file. Each must be right, or list a gap. The control asks them in turn."""
import time
from concurrent.futures import ThreadPoolExecutor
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
    place: dict[str, object] = need(cluster.api(question).get("place"), "the history has no place")
    for name in cluster.controllers:  # only the shard's leader is asked
        folder = Path(f"data/{name}/history/viewer_events")
        file = until("the minute is written", lambda: sorted(folder.glob("*.parquet")))[-1]
        sound = file.read_bytes()
        file.write_bytes(sound[:100] + bytes([sound[100] ^ 1]) + sound[101:])
        with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
            answers = list(pool.map(lambda asked: cluster.api(question, at=asked), cluster.controllers))
        if not file.exists():
            wrong = [(answer["explanation"], [gap for gap in answer["gaps"] if gap["from_ms"] <= at_ms < gap["to_ms"]])
                     for answer in answers if answer.get("place") != place]
            return bool(wrong), f"{len(wrong)} of 3 answers are wrong; with their gaps at that time: {wrong}"
        file.write_bytes(sound)
    return need(None, "no controller noticed the damage")


main(case)
