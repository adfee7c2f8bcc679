#!/usr/bin/env python3
"""Measures the relay for the manual. It needs no root, and `load` needs four cores and 8 GB.

  moves   pictures lost in planned moves
  zap     seconds from a player's start to moving pictures, beside a plain bridge
  death   the longest still when the serving relay is killed or paused
  load    the cores that 667 boxes take, at 6 Mbit/s on 240 groups
"""
import argparse
import os
import random
import resource
import signal
import socket
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from statistics import mean

from network import Site, await_that, box_group, box_port, enter_own_network, host_of, ip, tier_group
from players import KINDS, Player, box_player
from video import broadcast, encode

TIERS_KBPS = (500, 1500)


def open_site(options: argparse.Namespace, lines: int, channels: int, tiers_kbps: Sequence[int], seconds: int, screens: int = 1) -> Site:
    site = Site(options.folder, lines)
    site.write_ports(screens=screens)
    if options.relay_cores:
        cores = sorted(os.sched_getaffinity(0))
        site.wrappers["relay-0"] = ["taskset", "-c", ",".join(map(str, cores[:options.relay_cores]))]
        os.sched_setaffinity(0, cores[options.relay_cores:])
    sizes = (options.low_size, "320x180")
    clips = [encode(options.folder / f"{rung}.ts", rung, kbps, sizes[rung], seconds) for rung, kbps in enumerate(tiers_kbps)]
    site.start(channels, tiers_kbps)
    broadcast(list(zip(clips, tiers_kbps)), channels)
    return site


def seat_players(site: Site, rung: int) -> list[Player]:
    players = [box_player(KINDS[line % len(KINDS)], line, box_group(line), box_port(line), site.folder) for line in range(1, site.lines + 1)]
    await_that("all play", lambda: all(each.shows(rung, pictures=100) for each in players))
    return players


def moves(options: argparse.Namespace) -> None:
    site = open_site(options, 12, 12, TIERS_KBPS, 90)
    site.run("budget 0 6.1")
    players = seat_players(site, 0)
    since_s = time.monotonic()
    site.run("budget 0 100")
    await_that("all have moved up", lambda: all(each.shows(1, pictures=50) for each in players))
    for kind in KINDS:
        print(kind, "lost", [each.harm(since_s)[0] for each in players if each.kind == kind])


def zap(options: argparse.Namespace) -> None:
    site = open_site(options, 2, 2, TIERS_KBPS[1:], 60 * options.rounds)
    # All share one network stack, so the neighbour watches channel 1 under another address.
    with (site.folder / "channels.csv").open("a") as channels:
        channels.write(f"1,{box_group(99)}:{box_port(99)}\n")
    time.sleep(4)
    neighbour = join(2, 99)
    ways = {"plain bridge": (site.plain, tier_group(1, 0), 5004), "relay": (1, box_group(1), box_port(1)),
            "relay, nobody else watches": (1, box_group(2), box_port(2))}
    taken: dict[tuple[str, str], list[float]] = {}
    time.sleep(3)
    for number in range(options.rounds):
        for kind in KINDS:
            for way, (line, group, port) in ways.items():
                time.sleep((2 * number / options.rounds - time.monotonic()) % 2)  # all ways start at the same places between key frames
                player = box_player(kind, line, group, port, site.folder)
                await_that("it plays", lambda: player.shows(0))
                taken.setdefault((kind, way), []).append([each for each in player.shown if each.rung == 0][4].at_s - player.started_s)
                player.stop()
    for (kind, way), times in taken.items():
        print(f"{kind:10} {way:27} mean {mean(times):.2f} s, {min(times):.2f} to {max(times):.2f}")
    neighbour.close()


def death(options: argparse.Namespace) -> None:
    site = open_site(options, 6, 6, TIERS_KBPS[1:], 40 * options.rounds)
    players = seat_players(site, 0)
    for number in range(2 * options.rounds + 1):
        blow, alone = (signal.SIGKILL, signal.SIGSTOP)[number % 2], number == 2 * options.rounds
        if alone:
            site.nodes[f"relay-{number + 1}"].kill()
        time.sleep(3 + 2 * random.random())
        since_s = time.monotonic()
        site.nodes[f"relay-{number}"].send_signal(blow)
        time.sleep(1)
        site.nodes[f"relay-{number}"].kill()
        site.start_relay(f"relay-{number + 2}")
        await_that("all play", lambda: all(each.shows(0, since_s + 2, 50) for each in players))
        stills = {kind: max(each.harm(since_s)[1] for each in players if each.kind == kind) for kind in KINDS}
        print(blow.name, "with no standby" if alone else "", stills)


def join(line: int, channel: int) -> socket.socket:
    return join_group(line, box_group(channel))


def join_group(line: int, group: str) -> socket.socket:
    """A box that reads nothing. The kernel answers queries for it."""
    box = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    box.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + socket.inet_aton(host_of(line)))
    return box


def readings(site: Site) -> dict[str, float]:
    ticks = os.sysconf("SC_CLK_TCK")
    found = {f"{name} cores": sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().split()[13:15])) / ticks
             for name, node in site.nodes.items()}
    found["head-end and bridges cores"] = time.process_time()
    links = {row.split(":")[0].strip(): row.split(":")[1].split() for row in Path("/proc/net/dev").read_text().splitlines()[2:]}
    found["uplink Mbit/s"] = int(links["up0"][0]) * 8e-6
    found["loopback Mbit/s"] = int(links["lo"][0]) * 8e-6
    found["boxes Mbit/s"] = sum(int(row[0]) for name, row in links.items() if name.startswith("tv")) * 8e-6
    found["boxes packets/s"] = sum(int(row[1]) for name, row in links.items() if name.startswith("tv"))
    return found


def load(options: argparse.Namespace) -> None:
    channels, kbps = options.channels, 6186  # clips run at 97% of their tier
    screens = -(-options.boxes // 1000)  # a bridge has at most 1,023 ports
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = open_site(options, -(-options.boxes // screens), channels, [kbps], 120, screens)
    if options.no_offload:
        ip([f"link set line{line} gso_max_segs 1" for line in range(1, site.lines + 1)])
    others = range(2, channels + 1)
    tastes = iter([*others, *random.Random(1).choices(others, [number ** -1.2 for number in others], k=9 * options.boxes)])
    boxes: dict[tuple[int, int], socket.socket] = {}
    for line in [*range(2, site.lines + 1)] * screens:
        channel = next(each for each in tastes if (line, each) not in boxes)
        boxes[line, channel] = join(line, channel)
        time.sleep(0.02 / screens)
    witness = box_player("ffmpeg", 1, box_group(1), box_port(1), site.folder)
    time.sleep(15)
    for _ in range(3):
        since_s, before = time.monotonic(), readings(site)
        time.sleep(10)
        after, seconds = readings(site), time.monotonic() - since_s
        print({name: round((after[name] - before[name]) / seconds, 2) for name in after}, "a player lost %d, still %.2f s" % witness.harm(since_s))
    print(site.memory_of("relay-0"), "and for the standby", site.memory_of("relay-1"))
    since_s = time.monotonic()
    site.nodes["relay-0"].kill()
    time.sleep(8)
    print("after the relay's death, the player's longest still was %.2f s" % witness.harm(since_s)[1])


def main() -> None:
    trials = {trial.__name__: trial for trial in (moves, zap, death, load)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--rounds", type=int, default=6, help="of zap and death")
    parser.add_argument("--low-size", default="320x180", help="the lower tier's picture; the upper one has 320x180")
    parser.add_argument("--boxes", type=int, default=667, help="of load")
    parser.add_argument("--channels", type=int, default=240, help="of load")
    parser.add_argument("--relay-cores", type=int, help="gives the serving relay so many cores to itself")
    parser.add_argument("--no-offload", action="store_true", help="for load: as with network cards that cannot cut up UDP")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        options.folder = options.folder or Path(temporary)
        trials[options.trial](options)


if __name__ == "__main__":
    main()
