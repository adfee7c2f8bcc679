#!/usr/bin/env python3
"""Prints a scenario with random faults of every kind, for a campaign or a soak on real processes.

Faults on controllers overlap only as one restarts beside another that is down, which keeps within the limit of
one bad disk at a time. Faults at sites overlap them freely, and budget cuts land a few milliseconds around many.
"""

import argparse
import random


def controller_fault(draw, sites):
    node = draw.choice([f"leader-of-site-{draw.randrange(sites)}", f"controller-{draw.randrange(3)}"])
    return draw.choice([
        f"do: kill, node: {node}",
        f"do: kill, node: {node}, disk: old",
        f"do: kill, node: {node}, disk: empty",
        f"do: pause, node: {node}",
        f"do: {clock_fault(draw, node)}",
        f"do: isolate, node: {node}",
        f"do: isolate, node: {node}, from: {draw.choice(['controllers', 'sites'])}",
        f"do: isolate, node: {node}, from: {draw.choice(['all', 'controllers', 'sites'])}, one_way: true",
        f"do: isolate, node: {node}, from: {draw.choice(['all', 'controllers'])}, deaf: true",
        f"do: degrade, node: {node}, {degradation(draw)}",
        f"do: degrade, node: {node}, {draw.choice(['delay_ms: 15', 'cpu_share: 0.5'])}",
        f"do: degrade, node: all-controllers, fsync_ms: {draw.choice([200, 500])}",
        f"do: {draw.choice(['kill', 'pause'])}, node: all-controllers",
    ])


def restart_beside_an_absent_one(draw, at):
    """Returns the events, and how long they last. Within a second of the first fault, the shards wait for its end."""
    absent, other = draw.sample(range(3), 2)
    disk = draw.choice(["kept", "old", "empty"])
    return [
        (at, f"do: kill, node: controller-{absent}, for_s: 12"),
        (at + draw.uniform(0.3, 4), f"do: kill, node: controller-{other}, disk: {disk}, for_s: 0.2"),
    ], 12


def site_fault(draw, sites):
    site = draw.randrange(sites)
    first = draw.choice([0, sites // 2])
    return draw.choice([
        f"do: kill, node: agent-of-site-{site}",
        f"do: pause, node: agent-of-site-{site}",
        f"do: {clock_fault(draw, f'agent-of-site-{site}')}",
        f"do: kill, node: agent-of-site-{site}, silent: true",
        f"do: isolate, node: agent-of-site-{site}, from: controllers, one_way: {draw.choice(['true', 'false'])}",
        f"do: {draw.choice(['kill', 'pause'])}, node: standby-of-site-{site}",
        f"do: kill, node: forwarder-of-site-{site}, disk: {draw.choice(['kept', 'old', 'empty'])}",
        f"do: pause, node: forwarder-of-site-{site}",
        f"do: degrade, node: forwarder-of-site-{site}, {draw.choice(['fsync_ms: 500', 'disk_full: true'])}",
        f"do: degrade, node: {draw.choice(['agent', 'forwarder'])}-of-site-{site}, {degradation(draw)}",
        f"do: cut_off, sites: {first}-{first + max(1, sites // 10) - 1}",
    ])


def clock_fault(draw, node):
    rate_ppm = draw.choice([-83333, -5000, 83333])
    return draw.choice([f"degrade, node: {node}, clock_rate_ppm: {rate_ppm}", f"pause, node: {node}, clock_stops: true"])


def degradation(draw):
    return draw.choice(["delay_ms: 40, jitter_ms: 40", "fsync_ms: 80", "clock_offset_s: 3600", "clock_offset_s: -3600"])


def some_sites(draw, sites):
    first = draw.randrange(sites)
    return f"{first}-{min(sites - 1, first + sites // 8)}"


def load(draw, sites):
    where = some_sites(draw, sites)
    return draw.choice([
        f"do: budget, sites: {where}, to_share_of_need: {draw.choice([0.05, 0.3, 0.6])}, for_s: 12",
        f"do: budget, sites: {where}, to_share_of_need: {draw.choice([0.05, 0.3, 0.6])}, by: link, for_s: 12",
        f"do: tune, sites: {where}, share: 0.2, channel: any, over_s: 2",
        f"do: delay_reports, sites: {where}, by_s: 7, for_s: 10",
        f"do: sleep, sites: {where}, share: 0.1, for_s: {draw.choice([2, 40])}",
        f"do: last_mile, sites: {where}, scale: 0.1, for_s: 10",
    ])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--sites", type=int, default=160)
    parser.add_argument("--gap", type=float, default=6, help="seconds from a node's return to the next fault of its kind")
    options = parser.parse_args()
    draw = random.Random(options.seed)
    events = []
    for fault in (controller_fault, site_fault):
        at = draw.uniform(3, 8)
        while at < options.seconds - 20:
            lasts = draw.choice([0.2, 1, 2.5, 6])
            if fault is controller_fault and draw.random() < 0.15:
                pair, lasts = restart_beside_an_absent_one(draw, at)
                events.extend(pair)
            else:
                events.append((at, f"{fault(draw, options.sites)}, for_s: {lasts}"))
            events.append((at - draw.uniform(-0.02, 0.03), load(draw, options.sites)))
            at += lasts + options.gap * draw.uniform(1, 1.5)
    print(f"name: random-faults-{options.seed}\nseed: {options.seed}\nduration_s: {options.seconds}")
    print(f"round_trip_ms: 10\nsites: {{count: {options.sites}, viewers: 667}}\nevents:")
    for at, event in sorted(events):
        print(f"  - {{at_s: {at:.3f}, {event}}}")


if __name__ == "__main__":
    main()
