"""A plain set-top box: it joins one group by IGMP, and records what comes. box.py GROUP FILE"""

import socket
import sys

from head_end import GROUP_PORT

with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as box, open(sys.argv[2], "wb", buffering=0) as recording:
    box.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    box.bind((sys.argv[1], GROUP_PORT))
    interface = socket.if_nametoindex("eth0").to_bytes(4, sys.byteorder)
    box.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(sys.argv[1]) + bytes(4) + interface)
    while True:
        recording.write(box.recv(2048))
