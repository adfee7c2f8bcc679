#!/usr/bin/env python3
"""Ports, max_groups and a lowest tier that is out of service cost a higher priority nothing, and leave nobody without a picture."""
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from typing import Callable, Optional

from rig.cluster import Cluster, network
from rig.players import call
from rig.script import background, main, tiercast

LADDER = {1000: 2.0, 3000: 3.0, 6000: 3.6, 10000: 4.3}
CHANNELS = 11
Report = dict[str, float]


class Screen:
    """It sends a report every so many seconds, unless it has none to send."""

    def __init__(self, cluster: Cluster, viewer: int, priority: str, port: str = "",
                 report: Optional[Callable[[], Report]] = None, every_s: int = 1) -> None:
        self.every_s = every_s
        self.agent, self.report = cluster.address("a0"), report
        self.ticket = cluster.api("tickets", {"viewer": viewer, "site": "0", "priority": priority, "port": port})["ticket"]
        self.held = [0]
        background(self._follow)

    def tune(self, channel: int) -> "Screen":
        self._call("tune", {"channel": channel, "device": "tv", **(self.report() if self.report else {})})
        return self

    def _follow(self) -> None:
        with suppress(OSError):  # the agent ends first
            for tenth in count(1):
                time.sleep(0.1)
                self._call("assignment", None)
                if self.report and tenth % (10 * self.every_s) == 0:
                    self._call("report", self.report())

    def _call(self, path: str, body: object) -> None:
        kbps = (call(self.agent, path, self.ticket, body)[1].get("assignment") or {}).get("kbps")
        if kbps and kbps != self.held[-1]:
            self.held.append(kbps)


def link(kbps: int) -> Callable[[], Report]:
    return lambda: {"bandwidth_kbps": kbps}


def silent_screen_gives_way(cluster: Cluster) -> tuple[bool, list[Screen]]:
    basic = Screen(cluster, 11, "basic", "pon1").tune(1)
    critical = Screen(cluster, 12, "critical", "pon1", link(100_000)).tune(2)
    time.sleep(8)
    return (critical.held[-1], basic.held[-1]) == (10000, 3000), [critical, basic]


def home_is_narrower_than_its_port(cluster: Cluster) -> tuple[bool, list[Screen]]:
    home: list[Screen] = []

    def report() -> Report:
        return {"bandwidth_kbps": 14000, "loss_percent": 100 - 100 * 14000 / max(14000, sum(screen.held[-1] for screen in home))}

    home.append(Screen(cluster, 21, "critical", "dsl1", report).tune(3))
    time.sleep(5)
    home.append(Screen(cluster, 22, "basic", "dsl1", report).tune(4))
    time.sleep(30)
    return home[0].held == [0, 10000] and 0 < max(home[1].held) <= 3000, home


def seldom_screen_keeps_its_tier(cluster: Cluster) -> tuple[bool, list[Screen]]:
    mate = Screen(cluster, 61, "critical", "home2", lambda: {"bandwidth_kbps": 4000, "loss_percent": 0.05}).tune(9)
    seldom = Screen(cluster, 62, "basic", "home2", link(100_000), every_s=6).tune(10)
    time.sleep(30)
    return seldom.held == [0, 10000], [mate, seldom]


def newcomer_rides_up(cluster: Cluster) -> tuple[bool, list[Screen]]:
    screens = [Screen(cluster, viewer, priority, report=link(kbps)).tune(11)
               for viewer, priority, kbps in ((71, "basic", 1500), (72, "premium", 4000))]
    time.sleep(5)
    screens += [Screen(cluster, viewer, priority, report=link(7000)).tune(11) for viewer, priority in ((73, "standard"), (74, "critical"))]
    time.sleep(5)
    return 1000 not in screens[2].held and screens[2].held[-1] == 6000, screens


def giving_way_starts_no_hold_down(cluster: Cluster) -> tuple[bool, list[Screen]]:
    def report() -> Report:
        return {"bandwidth_kbps": 14000 + 500 * (int(time.time()) % 2)}

    premium = Screen(cluster, 31, "premium", "home1", report).tune(5)
    critical = Screen(cluster, 32, "critical", "home1", report).tune(6)
    time.sleep(6)
    critical.tune(5)
    time.sleep(2)
    return premium.held == [0, 10000, 1000, 10000], [critical, premium]


def join_takes_no_group(cluster: Cluster) -> tuple[bool, list[Screen]]:
    screens = [Screen(cluster, viewer, priority, report=link(kbps)).tune(7)
               for viewer, priority, kbps in ((41, "critical", 4000), (42, "critical", 20000), (43, "basic", 1500))]
    time.sleep(2)
    return [screen.held for screen in screens] == [[0, 3000], [0, 10000], [0]], screens


def disabled_lowest_tier_is_left(cluster: Cluster) -> tuple[bool, list[Screen]]:
    screen = Screen(cluster, 51, "basic", report=link(1500)).tune(8)
    screen.report = None
    time.sleep(12)
    tiercast("channel", 8, "--disable-tier", 1000)
    time.sleep(3)
    tiercast("channel", 8, "--enable-tier", 1000)
    time.sleep(3)
    return screen.held == [0, 1000, 3000, 1000], [screen]


def disabling_parks_only_with_leave(cluster: Cluster) -> tuple[bool, list[Screen]]:
    cluster.budget(CHANNELS * min(LADDER))
    refused = cluster.ask("disabled-tiers/8/1000", {}, "PUT")[0] == 409
    time.sleep(2)
    parked_unasked = cluster.site().get("parked")
    tiercast("channel", 8, "--disable-tier", 1000, "--allow-parking")
    time.sleep(2)
    return refused and not parked_unasked and bool(cluster.site().get("parked")), []


def case() -> tuple[bool, str]:
    cluster = Cluster({**network(CHANNELS, LADDER, mbps=1000), "max_groups": 2, "port_mbps": {"pon*": 14, "dsl*": 20}}).up()
    trials = (silent_screen_gives_way, home_is_narrower_than_its_port, giving_way_starts_no_hold_down, join_takes_no_group,
              disabled_lowest_tier_is_left, seldom_screen_keeps_its_tier, newcomer_rides_up, disabling_parks_only_with_leave)
    with ThreadPoolExecutor(len(trials)) as pool:
        results = list(pool.map(lambda trial: trial(cluster), trials[:-1]))
    results.append(trials[-1](cluster))
    return not all(right for right, _ in results), "; ".join(
        f"{trial.__name__} is {'right' if right else 'WRONG'}: {[screen.held[1:] for screen in screens]}"
        for trial, (right, screens) in zip(trials, results))


main(case)
