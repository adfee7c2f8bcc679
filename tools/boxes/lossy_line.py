"""A line that delays its packets and loses some, in both directions. The kernel's netem is not everywhere."""
import random
import socket
import threading
import time
from queue import SimpleQueue

from network import ip

ETH_P_IP = 0x800


class LossyLine:
    """It takes IPv4 multicast between tvN and a new interface, boxN."""

    def __init__(self, line: int, round_trip_s: float) -> None:
        self.loss, self.delay_s, self.name = 0.0, round_trip_s / 2, f"box{line}"
        self.repairs = 0
        ip([f"link set line{line} gso_max_segs 1", f"link add far{line} up type veth peer name {self.name}",
            f"addr add 10.3.0.{line} dev {self.name}", f"link set {self.name} up"])
        near, far = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2))
        near.bind((f"tv{line}", ETH_P_IP))
        far.bind((f"far{line}", ETH_P_IP))
        for source, sink in ((near, far), (far, near)):
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            under_way: SimpleQueue[tuple[float, bytearray]] = SimpleQueue()
            threading.Thread(target=self.take, args=[source, under_way, random.Random(line + (source is far))], daemon=True).start()
            threading.Thread(target=self.deliver, args=[sink, under_way], daemon=True).start()

    def take(self, source: socket.socket, under_way: "SimpleQueue[tuple[float, bytearray]]", chance: random.Random) -> None:
        while True:
            frame = bytearray(source.recv(2000))
            if frame[23] == socket.IPPROTO_UDP:
                frame[40:42] = bytes(2)  # a virtual cable leaves the checksum unfinished
                self.repairs += frame[42:44] == b"\x80\x60"
                if chance.random() < self.loss:
                    continue
            under_way.put((time.monotonic() + self.delay_s, frame))

    @staticmethod
    def deliver(sink: socket.socket, under_way: "SimpleQueue[tuple[float, bytearray]]") -> None:
        while True:
            due_s, frame = under_way.get()
            time.sleep(max(0, due_s - time.monotonic()))
            sink.send(frame)
