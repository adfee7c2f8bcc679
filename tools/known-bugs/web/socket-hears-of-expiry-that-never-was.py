#!/usr/bin/env python3
"""A socket player as 0.4.0's manual and browser example had it: a hello without `after`, and a report every second. It is
refused its first channel, and has never had a session, so none can have expired. With --control its hello has `after`.
"""
import sys
import time

sys.dont_write_bytecode = True
from rig import Socket, main, need, until


def check(cluster, control):
    cluster.start()
    socket = Socket(cluster.agents["a"])
    socket.send(type="hello", ticket=cluster.ticket(42), **({"after": 0} if control else {}))
    socket.send(type="tune", channel=99, device="tv")
    need(until(lambda: any(answer["outcome"] == "refused" for answer in socket.of("answer")), 10), "no refusal")
    socket.send(type="report", bandwidth_kbps=9000)
    time.sleep(2)
    return bool(socket.of("assignment")), f"a viewer that never watched heard the assignments {socket.of('assignment')}"


main(check)
