#!/usr/bin/env python3
"""A ring with two branches, each a snooping switch with unmodified players behind it. One branch is cut, and then the ring.

It fails if a player shows the wrong tier or the ring carries the wrong groups, and judges no times. It needs no root.
"""
import argparse
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import SWITCH, Site, await_that, box_group, box_port, enter_own_network, host_of, ip, new_stack, tier_group
from players import SLATE, Player, box_player
from switches import groups_at
from video import broadcast, encode

TIERS_KBPS = (500, 1500)
LOW, HIGH = 0, 1
HEADERS = 1.05
# By line: the branch, the channel, the player and the priority.
HOMES = {1: ("east", 1, "ffmpeg", "standard"), 2: ("east", 1, "gstreamer", "standard"), 3: ("east", 2, "ffmpeg", "standard"),
         4: ("west", 1, "vlc", "premium"), 5: ("west", 2, "ffmpeg", "basic")}


def lay_branch(branch: str) -> dict[int, str]:
    """Its switch and each of its homes has a network stack of its own. Returns what enters each home, by its line."""
    switch, enter_switch = new_stack()
    ip([f"link add {branch} master br0 up type veth peer name feeder netns {switch}"])
    ip([f"link add olt up {SWITCH}", "link set feeder master olt up", "link set feeder type bridge_slave mcast_router 2"], enter_switch)
    homes = {}
    for line in (line for line, home in HOMES.items() if home[0] == branch):
        holder, homes[line] = new_stack()
        # With mcast_flood off, a Linux bridge would hold back the relay's queries too.
        ip([f"link add line{line} master olt up type veth peer name tv{line} netns {holder}"], enter_switch)
        ip([f"addr add {host_of(line)} dev tv{line}", f"link set tv{line} up", f"route add default dev tv{line}"], homes[line])
    return homes


class Ring:
    def __init__(self, folder: Path, shaped: bool) -> None:
        self.site, self.shaped = Site(folder, 0), shaped
        self.site.links = [{"name": branch, "mbps": 100} for branch in ("east", "west")]
        self.homes = {line: enter for branch in ("east", "west") for line, enter in lay_branch(branch).items()}
        (folder / "ports.csv").write_text("viewer,port,igmp_address,igmp_device,priority,line_mbps\n" + "".join(
            f"{line},{branch}/home{line},{host_of(line)},tv,{priority},50\n" for line, (branch, _, _, priority) in HOMES.items()))
        with ThreadPoolExecutor() as pool:
            clips = [pool.submit(encode, folder / f"{rung}.ts", rung, kbps, "160x90", 360) for rung, kbps in enumerate(TIERS_KBPS)]
            self.site.start(2, TIERS_KBPS, relays=1)
        broadcast([(each.result(), kbps) for each, kbps in zip(clips, TIERS_KBPS)], 2)
        self.players: dict[int, Player] = {}
        self.rungs: dict[int, int] = {}  # by line, after the last scene

    def switch_on(self) -> None:
        for line, (_, channel, kind, _) in HOMES.items():
            self.players[line] = box_player(kind, line, box_group(channel), box_port(channel), self.site.folder, self.homes[line])

    def set_rate(self, link: str, mbps: float) -> None:
        """A branch's cable shrinks before Tiercast is told, as in a failure. The ring's follows, since that would harm everybody."""
        if link:
            self.shape(link, mbps)
        self.site.ask_patiently(f"budget 0 {mbps}" + (f" --link {link}" if link else ""))
        if not link:
            self.shape("down0", mbps)

    def shape(self, cable: str, mbps: float) -> None:
        if self.shaped:
            subprocess.run(f"tc qdisc replace dev {cable} root tbf rate {mbps * HEADERS}mbit burst 32kb latency 300ms".split(), check=True)

    def scene(self, name: str, link: str, mbps: float, rungs: list[int]) -> None:
        began_s = time.monotonic()
        self.set_rate(link, mbps)
        if not self.players:
            self.switch_on()
        since_s = time.monotonic()
        for (line, player), rung in zip(self.players.items(), rungs):
            await_that(f"home {line} shows tier {rung} after {name}", lambda: player.shows(rung, since_s, 75))
        wanted = {tier_group(channel, rung) for (_, channel, _, _), rung in zip(HOMES.values(), rungs) if rung != SLATE}
        await_that(f"the ring carries just {wanted}", lambda: groups_at("up0") == wanted)
        print(f"{name}: the ring carries {len(wanted)} groups")
        for line, rung in zip(HOMES, rungs):
            if self.rungs.get(line) == rung != SLATE:
                self.judge_bystander(line, began_s, rung)
            self.rungs[line] = rung

    def judge_bystander(self, line: int, since_s: float, rung: int) -> None:
        player = self.players[line]
        lost, still_s = player.harm(since_s)
        print(f"  home {line} keeps its tier, and {player.kind} lost {lost} pictures, longest still {still_s} s")
        if player_has_left(player, rung, since_s) or (self.shaped and lost):
            raise SystemExit(f"FAILED: home {line} was harmed")


def player_has_left(player: Player, rung: int, since_s: float) -> bool:
    """A single picture's bar code may be garbled by a starved player."""
    shown = [each.rung for each in player.shown if each.at_s > since_s]
    return any(shown[at:at + 25] == [1 - rung] * 25 for at in range(len(shown)))


def tell(ring: Ring) -> None:
    ring.scene("a ring with room for each channel once", "", 3.1, [HIGH] * 5)
    ring.scene("a wider ring", "", 4.1, [HIGH] * 5)
    ring.scene("the east's cut", "east", 1.1, [LOW, LOW, LOW, HIGH, HIGH])
    await_that("a home there is told why", lambda: "The link east has committed" in ring.site.run("why 2 --site 0", check=False).stdout)
    ring.scene("the ring's cut", "", 2.6, [LOW, LOW, LOW, HIGH, LOW])
    ring.scene("the east's failure", "east", 0.4, [SLATE, SLATE, SLATE, HIGH, LOW])
    print("No cut has harmed a home that kept its tier.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shaped", action="store_true", help="the cables really shrink, and a bystander may lose no picture; for a quiet machine")
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(Ring(options.folder or Path(temporary), options.shaped))


if __name__ == "__main__":
    main()
