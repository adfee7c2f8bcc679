#!/usr/bin/env python3
"""Prints a scenario that repeats the storm at full peak, failing a controller or an agent at another moment each time.

Each storm cuts 60 other sites to a share of their need. The fault's offset from the cut sweeps from 10 ms
before it to 8 ms after it, by when a healthy leader has about finished. 'lose' is the loss of a machine: the node dies,
and its connections stay open and silent. With --node agent, storms are 14 s apart, so that the failed agent is a
warm standby again. 'mixed' takes kills, pauses and isolations of a controller, or losses of an agent, in turn.
"""

import argparse


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["none", "kill", "pause", "isolate", "lose", "mixed"])
    parser.add_argument("--node", choices=["controller", "agent"], default="controller", help="which kind fails")
    parser.add_argument("--sites", type=int, default=3000, help="in the fleet; a multiple of --cut")
    parser.add_argument("--cut", type=int, default=60, help="sites in each storm")
    parser.add_argument("--by", choices=["operator", "link", "both"], default="both", help="'both' takes turns")
    parser.add_argument("--storms", type=int, default=20)
    parser.add_argument("--every", type=float, help="seconds between storms; 10, or 14 for agents")
    parser.add_argument("--latest-ms", type=float, default=8, help="the last fault's offset from its cut")
    parser.add_argument("--share", type=float, default=0.3, help="of need that is left; 0.03 moves every viewer")
    parser.add_argument("--spread", type=float, default=0.4, help="of site sizes; 0.9 gives some over 5,000 viewers")
    parser.add_argument("--round-trip-ms", type=int, default=10, help="0 where the network has its own delay")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.every = options.every or (14 if options.node == "agent" else 10)
    mixed = ["kill", "pause", "lose" if options.node == "agent" else "isolate"]
    spelled = {"lose": "kill, silent: true"}
    if options.node == "agent":
        spelled["isolate"] = "isolate, from: controllers"
    print(f"name: {options.fault}-sweep\nseed: {options.seed}\nduration_s: {5 + options.storms * options.every:g}")
    print(f"round_trip_ms: {options.round_trip_ms}")
    print(f"sites: {{count: {options.sites}, viewers: 667, spread: {options.spread}}}\nevents:")
    for storm in range(options.storms):
        at = 5 + storm * options.every
        first = storm * options.cut % options.sites
        fault = mixed[storm % 3] if options.fault == "mixed" else options.fault
        by = ["operator", "link"][storm % 2] if options.by == "both" else options.by
        cut = f"sites: {first}-{first + options.cut - 1}, to_share_of_need: {options.share}, by: {by}"
        print(f"  - {{at_s: {at:g}, do: budget, {cut}, for_s: 3}}")
        if options.fault != "none":
            offset = (-10 + (10 + options.latest_ms) * storm / max(1, options.storms - 1)) / 1000
            # A controller leads a third of the sites. Neighbouring sites have different agents, so they take turns.
            turn = storm + storm // 3 if options.fault == "mixed" else storm
            node = f"controller-{turn % 3}" if options.node == "controller" else f"agent-of-site-{first + storm % options.cut}"
            print(f"  - {{at_s: {at + offset:.4f}, do: {spelled.get(fault, fault)}, node: {node}, for_s: 1}}")


if __name__ == "__main__":
    main()
