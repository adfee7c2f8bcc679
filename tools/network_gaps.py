#!/usr/bin/env python3
"""Shows when the network between controllers' machines stalls, whatever Tiercast is doing.

Run it on each machine, naming the others. It sends them a datagram every 5 ms, and prints each silence
that is long enough to pass for a controller's death: when it ended, whose it was, and its length.
"""

import argparse
import datetime
import select
import socket
import time

PERIOD_S = 0.005
GAP_S = 0.025


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", help="the other machines")
    parser.add_argument("--port", type=int, default=7051, help="UDP; the same on every machine")
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    try:
        names = {socket.gethostbyname(host): host for host in options.hosts}
    except socket.gaierror as error:
        parser.error(f"one of {', '.join(options.hosts)} is not known: {error}")
    heard = {}
    due = time.monotonic()
    end = due + options.seconds
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.bind(("", options.port))
        while (now := time.monotonic()) < end:
            if now >= due:
                due = now + PERIOD_S
                for address in names:
                    port.sendto(b".", (address, options.port))
            if select.select([port], [], [], due - now)[0]:
                _, (address, _) = port.recvfrom(1)
                now = time.monotonic()
                silence = now - heard.get(address, now)
                if address in names:
                    heard[address] = now
                if silence > GAP_S:
                    at = datetime.datetime.now().isoformat("_", "milliseconds")
                    print(f"{at} {names[address]} {silence * 1000:.0f} ms", flush=True)


if __name__ == "__main__":
    main()
