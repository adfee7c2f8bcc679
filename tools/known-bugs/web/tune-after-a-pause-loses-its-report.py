#!/usr/bin/env python3
"""S5, players.md: a tune's undated bandwidth is thrown away after a pause, so the player is put on a tier above its link.

Both players follow 0.4.0's manual. Each watches for 3 s with a report every second, leaves, stays 6 s in its menu, and tunes again
with "bandwidth_kbps": 2800, which carries only the tier of 2,000. One keeps an HTTP connection. The other keeps a socket, answers every
ping, and dates its reports. With --control each opens a new connection for the second tune."""
import http.client
import json
import sys
import time

sys.dont_write_bytecode = True
from rig import Socket, main, need, until

TUNE = {"channel": 1, "device": "tv", "bandwidth_kbps": 2800}


def check(cluster, control):
    cluster.start()
    agent = cluster.agents["a"]
    ticket, link = cluster.ticket(1, 0), http.client.HTTPConnection(agent, timeout=10)

    def post(path, body):
        link.request("POST", f"/v1/{path}", json.dumps(body), {"Authorization": f"Bearer {ticket}"})
        return json.loads(link.getresponse().read())

    def connect():
        socket = Socket(agent)
        socket.send(type="hello", ticket=cluster.ticket(2, 1))
        need(until(lambda: socket.of("welcome"), 5, 0.005), "no welcome")
        return socket

    def socket_tune():
        count = len(socket.of("assignment"))
        socket.send(type="tune", **TUNE)
        return need(until(lambda: [one["kbps"] for one in socket.of("assignment")[count:] if one["state"] == "watching"], 5), "no join")[0]
    socket = connect()
    welcome, at = socket.of("welcome")[0], time.monotonic()
    first = {"http": post("tune", TUNE)["assignment"]["kbps"], "socket": socket_tune()}
    need(set(first.values()) == {2000}, f"the first joins got {first}")
    for _ in range(3):
        time.sleep(1)
        post("report", {"bandwidth_kbps": 2800})
        socket.send(type="report", bandwidth_kbps=2800, clock=welcome["clock"], measured_ms=welcome["now_ms"] + int((time.monotonic() - at) * 1000))
    post("leave", {})
    socket.send(type="leave")
    time.sleep(6)
    if control:
        link.close()
        socket.close()
        socket = connect()
    answer = post("tune", TUNE)
    second = {"http": answer["assignment"]["kbps"], "socket": socket_tune()}
    notices = [answer.get("unmeasured"), socket.of("unmeasured")]
    return second != first, f"on a link of 2800, the first joins got {first} and the second {second}; notices: {notices}"


main(check)
