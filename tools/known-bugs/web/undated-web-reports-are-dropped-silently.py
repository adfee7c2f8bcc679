#!/usr/bin/env python3
"""Web players as 0.4.0's manual allowed them, on links of 2,500 kbit/s, with undated reports that arrive at once.
One reports every 4 s on a kept connection, one every 4 s on a socket, and one tunes 7 s after its hello. None may be left
on 7,800 kbit/s without being told that its reports are unused. With --control they wait 1 s in each case.
"""
import http.client
import json
import sys
import time

sys.dont_write_bytecode = True
from rig import Socket, main, need


def check(cluster, control):
    cluster.start()
    agent, (kept, steady, late) = cluster.agents["a"], cluster.tickets([41, 42, 43])
    link = http.client.HTTPConnection(agent, timeout=10)

    def post(path, **body):
        link.request("POST", f"/v1/{path}", json.dumps(body), {"Authorization": f"Bearer {kept}"})
        response = link.getresponse()
        need(response.status in (200, 202), f"status {response.status}")
        return json.loads(response.read())
    chooser = Socket(agent)
    chooser.send(type="hello", ticket=late)
    time.sleep(1 if control else 7)
    chooser.send(type="tune", channel=1, device="tv", bandwidth_kbps=2500)
    post("tune", channel=1, device="tv", bandwidth_kbps=20000)
    socket = Socket(agent)
    socket.send(type="hello", ticket=steady)
    socket.send(type="tune", channel=1, device="tv", bandwidth_kbps=20000)
    end, told = time.monotonic() + 40, False
    while time.monotonic() < end:
        time.sleep(1 if control else 4)
        told |= "unmeasured" in post("report", bandwidth_kbps=2500)
        socket.send(type="report", bandwidth_kbps=2500)
    rates = [cluster.place(viewer)["kbps"] for viewer in (41, 42, 43)]
    return max(rates) > 2500 and not told, (
        f"on links of 2500, after 40 s: kept connection {rates[0]}, socket {rates[1]}, late tune {rates[2]} kbit/s")


main(check)
