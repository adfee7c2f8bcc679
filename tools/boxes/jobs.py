#!/usr/bin/env python3
"""An operator's jobs, seen on every way in: a box, a phone, a web player and the example's datagram client.

  packages   tickets in bulk, refusals by ticket and by line, and ended sessions
  emergency  a broadcast to parked viewers, through a takeover, that ends while the site is cut off

It fails if a viewer does not get what it should, and judges no times. It needs no root.
"""
import argparse
import csv
import json
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import urlopen

from network import Site, await_that, box_group, box_port, enter_own_network
from players import SLATE, Player, box_player, phone_player
from video import broadcast, encode

TIERS_KBPS = (500, 1500)
LOW, HIGH, ALERT = 0, 1, 2
ALERT_CHANNEL = 3
BOX, OTHER_BOX, CLIENT, WEB, PHONE = 1, 2, 3, 4, 5


def expect(what: str, found: object, wanted: object) -> None:
    if found != wanted:
        raise SystemExit(f"FAILED: {what} is {found!r}, not {wanted!r}")


class Audience:
    def __init__(self, options: argparse.Namespace) -> None:
        self.site = Site(options.folder, 3)
        self.client_program = str(options.client)
        self.site.relay_flags += " --http 127.0.0.1:8080 --plain-http"
        self.site.agent_flags = "--http"
        self.agent = "127.0.0.1:7500"
        self.tickets: dict[int, str] = {}
        self.write_ports("")
        with ThreadPoolExecutor() as pool:
            encoding = [pool.submit(encode, self.site.folder / f"{rung}.ts", rung, kbps, "320x180", 120, "aac")
                        for rung, kbps in enumerate(TIERS_KBPS)]
            alert = pool.submit(encode, self.site.folder / "alert.ts", ALERT, TIERS_KBPS[LOW], "256x144", 120,
                                "aac -output_ts_offset 5000 -mpegts_service_id 9 -mpegts_start_pid 900")
            self.site.start(3, TIERS_KBPS, relays=1)
        broadcast([(each.result(), kbps) for each, kbps in zip(encoding, TIERS_KBPS)], 2)
        broadcast([(alert.result(), TIERS_KBPS[LOW])], ALERT_CHANNEL, first=ALERT_CHANNEL)

    def write_ports(self, packages: str) -> None:
        (self.site.folder / "ports.csv").write_text("viewer,port,igmp_device,line_mbps,line_packages\n"
                                                    f"{BOX},line1,tv,50,{packages}\n{OTHER_BOX},line2,tv,50,{packages}\n{CLIENT},line3,,,\n")

    def issue(self, flags: str) -> None:
        (self.site.folder / "holders.csv").write_text("Viewer\n" + "".join(f"{each}\n" for each in range(CLIENT, 12_000)))
        printed = self.site.run(f"ticket --table holders.csv --site 0 {flags}").stdout
        self.tickets = {int(row["viewer"]): row["ticket"] for row in csv.DictReader(printed.splitlines())}
        expect("the number of tickets", len(self.tickets), 12_000 - CLIENT)

    def box(self, line: int, channel: int) -> Player:
        return box_player("ffmpeg", line, box_group(channel), box_port(channel), self.site.folder)

    def phone_url(self, channel: int) -> str:
        return f"http://127.0.0.1:8080/channels/{channel}.ts?ticket={self.tickets[PHONE]}&device=tv"

    def phone_status(self, channel: int) -> int:
        try:
            with urlopen(self.phone_url(channel)) as answer:
                return int(answer.status)
        except HTTPError as refusal:
            return refusal.code

    def web(self, call: str, body: dict[str, object] | None = None) -> Any:
        try:
            return json.load(urlopen(f"http://{self.agent}/v1/{call}?ticket={self.tickets[WEB]}", json.dumps(body).encode() if body else None))
        except HTTPError as refusal:
            return json.load(refusal)

    def start_client(self, channel: int) -> None:
        with (self.site.folder / "client.log").open("wb") as log:
            subprocess.Popen([sys.executable, "-B", self.client_program, self.agent, self.tickets[CLIENT], "--channel", str(channel)],
                             stdout=log, stderr=log)

    def client_says(self, words: str) -> None:
        await_that(f"the client's last line has '{words}'", lambda: words in self.site.log_of("client").strip().split("\n")[-1])


def packages(audience: Audience) -> None:
    site = audience.site
    network = site.folder / "network.yaml"
    network.write_text(json.dumps({**json.loads(network.read_text()), "packages": {"basic": ["ch1"], "sport": ["2-3"]}}))
    print(site.run("config apply network.yaml").stdout)
    audience.write_ports("basic")
    expect("the status for an unknown package", site.run("ticket 9 --site 0 --packages film", check=False).returncode, 2)
    audience.issue("--packages basic")
    await_that("the line has its package", lambda: site.run(f"watch --viewer {OTHER_BOX} --channel 2 --for 0", check=False).returncode == 1)

    box, other_box = audience.box(BOX, 1), audience.box(OTHER_BOX, 2)
    audience.start_client(2)
    audience.client_says("refused: not_entitled")
    expect("the web player's refusal", audience.web("tune", {"channel": 2, "device": "tv"})["reason"], "not_entitled")
    expect("the phone's status", audience.phone_status(2), 403)
    await_that("the box outside its package has the slate", lambda: other_box.shows(SLATE))
    print(site.run(f"why {OTHER_BOX} --site 0").stdout)

    audience.start_client(1)
    audience.client_says("channel 1 at")
    expect("the web player's outcome", audience.web("tune", {"channel": 1, "device": "tv"})["outcome"], "admitted")
    phone = phone_player("ffmpeg-ts", audience.phone_url(1), site.folder)
    await_that("the box and the phone play", lambda: box.shows(HIGH) and phone.shows(HIGH))

    for viewer in (BOX, CLIENT, WEB, PHONE):
        expect("a stop", site.ask(f"priority {viewer} stop --site 0")["state"], "in_force")
    expect("the site's load", site.ask("site 0")["summary"]["committed_kbps"], 0)
    audience.client_says("session ended (stopped)")
    expect("the web player's error", audience.web("tune", {"channel": 1, "device": "tv"})["error"], "an operator has stopped this viewer")
    await_that("the box has the slate, and the phone's stream has ended", lambda: box.shows(SLATE) and phone.process.poll() is not None)
    expect("the phone's status", audience.phone_status(1), 403)
    print(site.run("audit").stdout)
    site.run(f"priority {BOX} clear --site 0")
    await_that("the box plays again", lambda: box.shows(HIGH))
    expect("what the box outside its package has shown", {each.rung for each in other_box.shown}, {SLATE})
    print(f"The box is back after {time.monotonic() - box.started_s:.0f} s.")


def emergency(audience: Audience) -> None:
    site = audience.site
    site.run("keys enrol keys agent standby --sites 0")
    site.spawn("standby", "agent --keys keys/standby --controller 127.0.0.1:7101 --forwarder 127.0.0.1:7600 --listen 127.0.0.1:7510 --http")
    audience.issue("--priority premium")
    box, phone = audience.box(BOX, 1), phone_player("ffmpeg-ts", audience.phone_url(2), site.folder)
    audience.start_client(2)
    audience.web("tune", {"channel": 2, "device": "tv"})
    await_that("the box and the phone play", lambda: box.shows(HIGH) and phone.shows(HIGH))
    site.run("budget 0 0.6")
    await_that("the box is parked", lambda: box.shows(SLATE))

    begun = site.ask(f"emergency {ALERT_CHANNEL} --everywhere --for 1h")["broadcasts"][0]
    begun_s = time.monotonic() - (time.time() - begun["until_wall_ms"] / 1000 + 3600)
    expect("the number of viewers reached", begun["viewers_reached"], 4)
    await_that("the box and the phone show the broadcast", lambda: box.shows(ALERT) and phone.shows(ALERT))
    print("Seconds to its first picture:", seconds_to(ALERT, begun_s, [box, phone]))
    audience.client_says(f"channel {ALERT_CHANNEL} at 500")
    place = audience.web("tune", {"channel": 1, "device": "tv"})["assignment"]
    expect("the web player's channels", (place["channel"], place["own_channel"]), (ALERT_CHANNEL, 1))
    late_box = audience.box(OTHER_BOX, 2)
    await_that("a box that is switched on shows the broadcast", lambda: late_box.shows(ALERT))
    print(site.run(f"why {BOX} --site 0").stdout, site.run("whatif 0 1.1").stdout)

    site.nodes["agent"].kill()
    audience.agent = "127.0.0.1:7510"
    await_that("the standby has the site", lambda: site.ask("site 0")["agent"] == audience.agent)
    site.run("budget 0 1.1")
    players = [box, phone, late_box]
    expect("who still shows the broadcast", [each.shows(ALERT) for each in players], [True] * 3)
    until_ms = site.ask(f"emergency {ALERT_CHANNEL} --everywhere --for 8s")["broadcasts"][0]["until_wall_ms"]
    ends_s = time.monotonic() + until_ms / 1000 - time.time()
    site.nodes["controller"].send_signal(signal.SIGSTOP)
    await_that("all show their own channels", lambda: all(each.shows(LOW, ends_s) for each in players))
    print("Seconds to their own channels:", seconds_to(LOW, ends_s, players))
    audience.client_says("channel 2 at 500")
    expect("the web player's channel", audience.web("assignment")["assignment"]["channel"], 1)

    site.nodes["controller"].send_signal(signal.SIGCONT)
    await_that("the controller knows", lambda: sorted(site.ask("site 0 --ledger")["channel"]) == [1, 1, 2, 2, 2])
    print(site.run("emergency").stdout, site.run("audit").stdout)


def seconds_to(rung: int, since_s: float, players: list[Player]) -> list[float]:
    return [round(next(each.at_s for each in player.shown if each.rung == rung and each.at_s > since_s) - since_s, 1) for player in players]


def main() -> None:
    jobs = {"packages": packages, "emergency": emergency}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", choices=jobs)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    parser.add_argument("--client", type=Path, default=Path(__file__).resolve().parents[2] / "examples/python/viewer.py")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        options.folder = options.folder or Path(temporary)
        jobs[options.job](Audience(options))


if __name__ == "__main__":
    main()
