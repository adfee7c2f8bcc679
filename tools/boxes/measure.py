#!/usr/bin/env python3
"""Measures the relay for the manual. It needs no root, and `load` needs four cores and 8 GB.

  moves   pictures lost in planned moves
  cuts    pictures of scrambled channels lost in cuts that cannot wait for a key frame
  zap     seconds from a player's start to moving pictures, beside a plain bridge
  death   the longest still when the serving relay is killed or paused
  load    the cores that 667 boxes take, at 6 Mbit/s on 240 groups, and what three players lose, before and after a takeover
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

from network import Site, await_that, box_group, box_port, enter_own_network, host_of, ip, overhear, tier_group
from pay_tv import DESCRAMBLER
from players import KINDS, Player, box_player
from scrambler import descramble, scramble
from video import broadcast, encode, picture_numbers, whole_pictures

TIERS_KBPS = (500, 1500)


def open_site(options: argparse.Namespace, lines: int, channels: int, tiers_kbps: Sequence[int], seconds: int, screens: int = 1) -> Site:
    site = Site(options.folder, lines)
    site.write_ports(screens=screens)
    if options.relay_cores:
        cores = sorted(os.sched_getaffinity(0))
        for number in range(2):
            own, cores = cores[:options.relay_cores], cores[options.relay_cores:]
            site.wrappers[f"relay-{number}"] = ["taskset", "-c", ",".join(map(str, own))]
        os.sched_setaffinity(0, cores)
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


def cuts(options: argparse.Namespace) -> None:
    site = Site(options.folder, 12)
    site.write_ports()
    lines = range(1, site.lines + 1)
    clips = [encode(options.folder / f"{rung}.ts", rung, kbps, "320x180", 150 * options.rounds) for rung, kbps in enumerate(TIERS_KBPS)]
    scrambled, numbers = [scramble(clip) for clip in clips], picture_numbers(clips)
    site.start(site.lines, TIERS_KBPS)
    broadcast(list(zip(scrambled, TIERS_KBPS)), site.lines)
    players = [Player("vlc", f"{DESCRAMBLER} --miface=tv{line} udp://@{box_group(line)}:{box_port(line)}", site.folder / f"vlc-{line}.log")
               for line in lines]
    streams: list[bytes] = []
    in_vlc: list[int] = []
    for _ in range(options.rounds):
        since_s = time.monotonic()
        await_that("all have the upper tier", lambda: all(each.shows(1, since_s) for each in players), 180)
        with ThreadPoolExecutor(site.lines) as pool:
            recordings = [pool.submit(record, line, 12) for line in lines]
            time.sleep(3 + 2 * random.random())
            since_s = time.monotonic()
            site.run(f"budget 0 {site.lines * TIERS_KBPS[0] / 1000}")
        streams += [each.result() for each in recordings]
        in_vlc += [each.harm(since_s)[0] for each in players]
        site.run("budget 0 100")
    on_line = [whole[-1] + 1 - whole[0] - len(whole) for whole in (whole_pictures(descramble(each), numbers) for each in streams)]
    for where, lost in (("On the line", on_line), ("In VLC", in_vlc)):
        print(f"{where}: mean {mean(lost):.0f}, and over one key-frame interval in {sum(each > 50 for each in lost)} of {len(lost)}:", sorted(lost))


def record(line: int, seconds: float) -> bytes:
    until_s, datagrams = time.monotonic() + seconds, []
    with overhear(line, box_group(line), box_port(line)) as ear:
        while time.monotonic() < until_s:
            datagrams.append(ear.recv(2000))
    return b"".join(datagrams)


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
    site = open_site(options, -(-options.boxes // screens), channels, [kbps], 150, screens)
    numbers = picture_numbers([site.folder / "0.ts"])
    if options.no_offload:
        ip([f"link set line{line} gso_max_segs 1" for line in range(1, site.lines + 1)])
    watched = range(1, len(KINDS) + 1)
    others = range(watched.stop, channels + 1)
    tastes = iter([*others, *random.Random(1).choices(others, [(1 + number) ** -1.2 for number in range(1, len(others) + 1)], k=9 * options.boxes)])
    boxes: dict[tuple[int, int], socket.socket] = {}
    for line in [*range(watched.stop, site.lines + 1)] * screens:
        channel = next(each for each in tastes if (line, each) not in boxes)
        boxes[line, channel] = join(line, channel)
        time.sleep(0.02 / screens)
    players = [box_player(kind, line, box_group(line), box_port(line), site.folder) for kind, line in zip(KINDS, watched)]
    time.sleep(15)

    def spell(name: str) -> None:
        since_s, before, decoded = time.monotonic(), readings(site), len(players[0].decoded(numbers))
        time.sleep(10)
        after, seconds = readings(site), time.monotonic() - since_s
        print(name, {name: round((after[name] - before[name]) / seconds, 2) for name in after})
        print(" ", *(f"{each.kind} lost %d, still %.2f s;" % each.harm(since_s) for each in players),
              f"ffmpeg had {players[0].decoded(numbers)[decoded:].count(-1)} with a flaw")

    for _ in range(3):
        spell("At first")
    print(site.memory_of("relay-0"), "and for the standby", site.memory_of("relay-1"))
    site.nodes["relay-0"].kill()
    spell("In the takeover")
    for _ in range(2):
        spell("After it")


def main() -> None:
    trials = {trial.__name__: trial for trial in (moves, cuts, zap, death, load)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--rounds", type=int, default=6, help="of cuts, zap and death")
    parser.add_argument("--low-size", default="320x180", help="the lower tier's picture; the upper one has 320x180")
    parser.add_argument("--boxes", type=int, default=667, help="of load")
    parser.add_argument("--channels", type=int, default=240, help="of load")
    parser.add_argument("--relay-cores", type=int, help="gives each relay so many cores to itself")
    parser.add_argument("--no-offload", action="store_true", help="for load: as with network cards that cannot cut up UDP")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        options.folder = options.folder or Path(temporary)
        trials[options.trial](options)


if __name__ == "__main__":
    main()
