#!/usr/bin/env python3
"""Unmodified players that know only HTTP, at a site with two relays. It needs no root, and the browser needs `npm ci`.

  story   a cut, a parking, a recovery and a planned move
  links   narrow lines, a reader that stops, and a relay that hangs and dies
  start   seconds from a player's start to moving pictures
  load    the cores that 100 phones take, at 6 Mbit/s on 40 groups

The first two fail if a player does not show what it should, and judge no times.
"""
import argparse
import json
import random
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection
from pathlib import Path
from statistics import mean
from urllib.parse import urljoin
from urllib.request import Request, urlopen

from measure import readings
from network import Site, await_that, enter_own_network, home
from players import SLATE, Player, phone_player
from video import broadcast, encode

TIERS_KBPS = (500, 1500)
LOW, HIGH = 0, 1
PORT = 8080


def open_site(options: argparse.Namespace, channels: int, tiers_kbps: Sequence[int], seconds: int, relays: int = 1) -> Site:
    site = Site(options.folder, 1)
    site.write_ports()
    site.relay_flags = f"--http 0.0.0.0:{PORT} " + ("--tls-cert web.pem --tls-key web.key" if options.tls else "--plain-http")
    if options.tls:
        subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout web.key -out web.pem -subj /CN=relay"
                       " -addext subjectAltName=IP:127.0.0.1".split(), cwd=site.folder, check=True, capture_output=True)
    sizes = (options.low_size, "320x180")
    with ThreadPoolExecutor() as pool:
        encoding = [pool.submit(encode, site.folder / f"{rung}.ts", rung, kbps, sizes[rung], seconds, "aac")
                    for rung, kbps in enumerate(tiers_kbps)]
        site.start(channels, tiers_kbps, relays)
    broadcast([(each.result(), kbps) for each, kbps in zip(encoding, tiers_kbps)], channels)
    return site


def queries(site: Site, count: int) -> list[str]:
    """For the viewers from 101, whom the ports table does not list. A phone's own screen would not need the upper tier."""
    token = json.loads((site.folder / "keys/cluster.json").read_text())["token"]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    asks = [Request("http://127.0.0.1:7102/v1/tickets", json.dumps({"viewer": 101 + each, "site": "0"}).encode(), headers)
            for each in range(count)]
    return [f"?ticket={json.load(urlopen(ask))['ticket']}&device=tv" for ask in asks]


def listed(form: str, query: str, channel: int = 1) -> str:
    with urlopen(f"http://127.0.0.1:{PORT}/channels{'-hls' if form == 'hls' else ''}.m3u{query}") as answer:
        return str(answer.read().decode().splitlines()[2 * channel])


def scene(name: str, players: Sequence[Player], since_s: float, rung: int, pictures: int = 25) -> None:
    for player in players:
        await_that(f"{player.kind} shows tier {rung} after {name}", lambda: player.shows(rung, since_s, pictures))
    harms = [f"{each.kind} lost %d, still %.2f s" % each.harm(since_s) for each in players if rung != SLATE]
    print(f"{time.monotonic() - players[0].started_s:4.0f} s {name}:", "; ".join(harms) or "all show the slate")


def story(options: argparse.Namespace) -> None:
    site = open_site(options, 1, TIERS_KBPS, 130, relays=2 if options.kill else 1)
    players = [phone_player(name, listed(name.split("-")[1], query), site.folder)
               for name, query in zip(options.players, queries(site, len(options.players)))]
    scene("the start", players, players[0].started_s, HIGH)
    print(site.run("why 101 --site 0").stdout)
    for name, mbps, rung in (("a cut", 0.6, LOW), ("a parking", 0.1, SLATE), ("a recovery", 0.6, LOW), ("a planned move", 100, HIGH)):
        since_s = time.monotonic()
        site.run(f"budget 0 {mbps}")
        scene(name, players, since_s, rung)

    if options.kill:
        kill_relay(site, [each for each in players if each.kind.endswith("hls")])


def kill_relay(site: Site, players: Sequence[Player]) -> None:
    """The players must show more than they can have had in their buffers. A stream of TS would end with its connection."""
    since_s = time.monotonic()
    site.nodes["relay-0"].kill()
    scene("a relay's death", players, since_s, HIGH, 200)


def links(options: argparse.Namespace) -> None:
    site = open_site(options, 1, TIERS_KBPS, 130, relays=2)
    tickets = queries(site, 6)
    stopped = socket.create_connection(("127.0.0.1", PORT))
    stopped.sendall(f"GET /channels/1.ts{tickets[4]} HTTP/1.1\r\nHost: relay\r\n\r\n".encode())
    homes = [home(number) for number in range(4)]
    players = [phone_player(f"ffmpeg-{form}-{number}", f"http://{homes[number].gateway}:{PORT}/channels/1.{form}{tickets[number]}",
                            site.folder, homes[number].enter) for number, form in enumerate(("ts", "m3u8") * 2)]
    for each in homes:
        each.shape(8000)
    scene("the start", players, players[0].started_s, HIGH, 100)

    since_s = time.monotonic()
    for each in homes[:2]:
        each.shape(1000)
    scene("two lines have narrowed", players[:2], since_s, LOW)
    scene("their neighbours", players[2:], since_s, HIGH)
    for viewer in range(101, 106):
        print(site.run(f"why {viewer} --site 0").stdout)

    site.nodes["relay-0"].send_signal(signal.SIGSTOP)
    await_that("the standby serves", lambda: "Serves the boxes and phones" in site.log_of("relay-1"))
    time.sleep(1)  # it opens the port on another thread
    for _ in range(20):
        listed("ts", tickets[5])
    print("The standby takes every new connection, though the relay that hangs has the port too.")
    kill_relay(site, players[3:])
    for player in players:
        player.stop()
    await_that("the phones have left", lambda: site.ask("site 0")["summary"]["committed_kbps"] == 0)
    print("The phones have left, and the site carries nothing.")


def start(options: argparse.Namespace) -> None:
    site = open_site(options, 1, TIERS_KBPS[1:], 20 + 10 * options.rounds * len(options.players))
    tickets = queries(site, 1 + options.rounds * len(options.players))
    threading.Thread(target=fetch, args=[options, "ts", 1, tickets.pop()], daemon=True).start()
    time.sleep(4)
    for name in options.players:
        times = []
        for number in range(options.rounds):
            url = listed(name.split("-")[1], tickets.pop())
            time.sleep((2 * number / options.rounds - time.monotonic()) % 2)  # at even steps between key frames
            player = phone_player(name, url, site.folder)
            await_that("it plays", lambda: player.shows(0))
            times.append([each for each in player.shown if each.rung == 0][4].at_s - player.started_s)
            player.stop()
        print(f"{name:12} mean {mean(times):.2f} s, {min(times):.2f} to {max(times):.2f}")


def fetch(options: argparse.Namespace, form: str, channel: int, query: str) -> None:
    """A phone that decodes nothing."""
    relay = (HTTPSConnection("127.0.0.1", PORT, context=ssl.create_default_context(cafile=options.folder / "web.pem"))
             if options.tls else HTTPConnection("127.0.0.1", PORT))
    room = bytearray(1 << 20)

    def get(path: str) -> HTTPResponse:
        relay.request("GET", path)
        answer = relay.getresponse()
        assert answer.status == 200, answer.read()
        return answer

    def drain(path: str) -> None:
        answer = get(path)
        while answer.readinto(room):
            pass

    if form == "ts":
        drain(f"/channels/{channel}.ts{query}")
        return
    playlist, seen = f"/channels/{channel}/live.m3u8{query}", set[str]()
    while True:
        segments = [line for line in get(playlist).read().decode().splitlines() if not line.startswith("#")]
        for segment in segments:
            if segment not in seen:
                drain(urljoin(playlist, segment))
        seen = set(segments)
        time.sleep(2)


def load(options: argparse.Namespace) -> None:
    channels = range(1, 41)
    site = open_site(options, len(channels), [6186], 100)  # clips run at 97% of their tier
    tastes = [*channels, *random.Random(1).choices(channels, [number ** -1.2 for number in channels], k=options.phones)]
    for query, channel in zip(queries(site, options.phones), tastes):
        threading.Thread(target=fetch, args=[options, options.form, channel, query], daemon=True).start()
        time.sleep(0.02)
    time.sleep(20)
    for _ in range(3):
        since_s, before = time.monotonic(), readings(site)
        time.sleep(10)
        after, seconds = readings(site), time.monotonic() - since_s
        print({name: round((after[name] - before[name]) / seconds, 2) for name in after if "boxes" not in name})
    print(site.memory_of("relay-0"))


def main() -> None:
    trials = {trial.__name__: trial for trial in (story, links, start, load)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--players", nargs="+", default=["ffmpeg-ts", "vlc-ts", "ffmpeg-hls", "vlc-hls", "chromium-hls"],
                        help="of story and start; kodi-ts and kodi-hls need Kodi and Xvfb")
    parser.add_argument("--low-size", default="320x180", help="the lower tier's picture; the upper one has 320x180")
    parser.add_argument("--kill", action="store_true", help="ends the story with the relay's death")
    parser.add_argument("--rounds", type=int, default=6, help="of start")
    parser.add_argument("--phones", type=int, default=100, help="of load")
    parser.add_argument("--form", choices=("ts", "hls"), default="ts", help="of load")
    parser.add_argument("--tls", action="store_true", help="for load")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    socket.setdefaulttimeout(30)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary:
        options.folder = options.folder or Path(temporary)
        trials[options.trial](options)


if __name__ == "__main__":
    main()
