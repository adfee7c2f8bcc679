#!/usr/bin/env python3
"""B4a, security.md ("If two of its players keep showing different tickets, the valid one with the higher priority counts").

A viewer reports every second with a critical ticket. Its second player keeps showing a basic one, in one wait at /v1/assignment
after another. The budget has room for its top tier and the lowest tier of a standard neighbour.
With --control the second player calls every second. With --takeover it does so too, and the owner is killed."""
import http.client
import sys
import threading
import time

sys.dont_write_bytecode = True
from rig import call, main, need, until

TAKEOVER = "--takeover" in sys.argv


def check(cluster, control):
    cluster.start()
    link, held, moves, over, began = {"bandwidth_kbps": 50000}, {}, [], threading.Event(), time.monotonic()

    def send(n, path, ticket, body=None):
        for agent in cluster.agents.values():
            try:
                status, answer = call(agent, path, ticket, body, headers={"Tiercast-Proxy": "yes"})
            except (OSError, http.client.HTTPException):
                continue
            if status == 200:
                new = answer["assignment"]
                if n in held and new["number"] > held[n]["number"] and new["kbps"] != held[n]["kbps"]:
                    moves.append((round(time.monotonic() - began, 1), n, new["kbps"], new["reason"]))
                held[n] = max(held.get(n, new), new, key=lambda one: one["number"])
                return

    def report(n, ticket):
        while not over.wait(1):
            send(n, "report", ticket, link)

    def second_player(ticket):
        while not over.wait(1 if control or TAKEOVER else 0.01):
            send(1, "assignment" if control or TAKEOVER else f"assignment?after={held[1]['number']}", ticket)
    old = cluster.ticket(1, priority="basic")
    for n, priority in [(1, "critical"), (2, "standard")]:
        ticket = cluster.ticket(n, priority=priority)
        send(n, "tune", ticket, {"channel": n, "device": "tv", **link})
        threading.Thread(target=report, args=(n, ticket), daemon=True).start()
    time.sleep(0.3)
    threading.Thread(target=second_player, args=(old,), daemon=True).start()
    time.sleep(8)
    cluster.budget(7800 + 2100)
    time.sleep(3)
    need((held[1]["kbps"], held[2]["kbps"]) == (7800, 2000), f"after the cut: {held}")
    if TAKEOVER and not control:
        cluster.kill("a")
        need(until(lambda: cluster.owner() == "b", 10), "no takeover")
    seen, end = [], time.monotonic() + (15 if TAKEOVER else 48)
    while time.monotonic() < end:
        priority = cluster.place(1)["priority"]
        if not seen or seen[-1][1] != priority:
            seen.append((round(time.monotonic() - began, 1), priority))
        time.sleep(0.05)
    over.set()
    return len(seen) > 1, f"viewer 1's priority (s): {seen}; moves (s, viewer, kbps, reason): {moves}"


main(check, **({"agents": {"a": "127.0.0.1:17150", "b": "127.0.0.1:17151"}} if TAKEOVER else {}))
