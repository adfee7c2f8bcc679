#!/usr/bin/env python3
"""Plays ffmpeg, GStreamer and VLC through a cut, a parking, a recovery, a planned move and the relay's death.

Prints what each lost. It fails if one does not show what it should, and judges no times. It needs no root.
"""
import argparse
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import Site, await_that, box_group, box_port, enter_own_network, set_kernel
from players import KINDS, SLATE, box_player
from video import broadcast, checksums, clean_checksums, encode

TIERS_KBPS = (500, 1500)
LOW, HIGH = 0, 1


def tell(folder: Path, low_size: str) -> None:
    site = Site(folder, len(KINDS))
    site.write_ports()
    set_kernel("ipv4/conf/tv1/force_igmp_version", 2)
    with ThreadPoolExecutor() as pool:
        encoding = [pool.submit(encode, folder / f"{rung}.ts", rung, TIERS_KBPS[rung], size, 120)
                    for rung, size in enumerate((low_size, "320x180"))]
        site.start(len(KINDS), TIERS_KBPS)
    clips = [each.result() for each in encoding]
    broadcast(list(zip(clips, TIERS_KBPS)), len(KINDS))
    # All share one network stack, so each has a channel of its own, or it would get the others' datagrams too.
    players = [box_player(kind, line, box_group(line), box_port(line), folder) for line, kind in enumerate(KINDS, 1)]

    def scene(name: str, since_s: float, rung: int, pictures: int = 25) -> None:
        for player in players:
            await_that(f"{player.kind} shows tier {rung} after {name}", lambda: player.shows(rung, since_s, pictures))
        harms = [f"{each.kind} lost %d pictures, longest still %.2f s" % each.harm(since_s) for each in players if rung != SLATE]
        print(f"{time.monotonic() - players[0].started_s:4.0f} s {name}:", "; ".join(harms) or "all show the slate")

    def wrong_pictures() -> int:
        return sum(each not in clean for each in checksums((folder / "line1.crc").read_text()))

    clean = {each for clip in clips for each in clean_checksums(clip)}
    scene("the start", players[0].started_s, HIGH)
    print(site.run("why 1 --site 0").stdout)
    for name, command, rung in (("a cut", "budget 0 1.6", LOW), ("a parking", "budget 0 0.1", SLATE), ("a recovery", "budget 0 1.6", LOW)):
        since_s = time.monotonic()
        site.run(command)
        scene(name, since_s, rung)

    since_s, wrong = time.monotonic(), wrong_pictures()
    site.run("budget 0 100")
    scene("a planned move", since_s, HIGH)
    print(f"ffmpeg decoded {wrong_pictures() - wrong} pictures wrongly in the planned move")

    for name, relay, blow in (("a relay's pause", "relay-0", signal.SIGSTOP), ("a relay's death", "relay-1", signal.SIGKILL)):
        since_s, wrong = time.monotonic(), wrong_pictures()
        site.nodes[relay].send_signal(blow)
        scene(name, since_s, HIGH, 100)
        print(f"ffmpeg decoded {wrong_pictures() - wrong} pictures wrongly after {name}")
        site.nodes["relay-0"].send_signal(signal.SIGCONT)
        await_that("the paused relay stands by", lambda: "Stands by" in site.log_of("relay-0"))
        time.sleep(3 if blow == signal.SIGSTOP else 0)  # until it has cached the tiers again

    site.start_relay("relay-2")
    time.sleep(3)
    site.nodes["forwarder"].kill()
    site.nodes["forwarder"].wait()
    site.nodes["relay-0"].send_signal(signal.SIGSTOP)
    scene("a relay's pause without a forwarder", time.monotonic(), HIGH, 100)
    site.nodes["relay-0"].send_signal(signal.SIGCONT)
    await_that("the paused relay gives way by itself", lambda: site.log_of("relay-0").count("Stands by") == 2)
    site.start_forwarder()
    await_that("the forwarder appoints the stand-in", lambda: "serves the boxes" in site.log_of("forwarder"))
    scene("the forwarder's return", time.monotonic(), HIGH)

    for player in players:
        player.stop()
    await_that("the boxes have left", lambda: site.ask("site 0")["summary"]["committed_kbps"] == 0)
    print("The boxes have left, and the site carries nothing.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--low-size", default="320x180", help="the lower tier's picture; the upper one has 320x180")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(options.folder or Path(temporary), options.low_size)


if __name__ == "__main__":
    main()
