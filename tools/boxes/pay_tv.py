#!/usr/bin/env python3
"""VLC descrambles a channel in DVB-CSA, as a box and over HTTP, through moves, a parking and the relay's death.

Prints what each lost. It fails if one does not show what it should, and judges no times. It needs no root.
"""
import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

from network import Site, await_that, box_group, box_port, enter_own_network, join, tier_group
from players import SLATE, VLC, Player
from scrambler import CAT_PID, ECM_PID, EMM_PID, EVEN_KEY, ODD_KEY, PACKET_BYTES, TRACK_PIDS, payload_of, pid_of, scramble
from video import broadcast, encode, head_end_socket

TIERS_KBPS = (500, 1500)
LOW, HIGH = 0, 1
DESCRAMBLER = f"{VLC} --ts-csa-ck={ODD_KEY} --ts-csa2-ck={EVEN_KEY}"


def payloads(stream: bytes) -> set[tuple[int, int, bytes]]:
    """Of the tracks and the access system, each with its PID and the bits that name its key."""
    packets = (stream[at:at + PACKET_BYTES] for at in range(0, len(stream), PACKET_BYTES))
    return {(pid_of(each), each[3] >> 6, each[payload_of(each):]) for each in packets
            if pid_of(each) in (*TRACK_PIDS, CAT_PID, EMM_PID, ECM_PID) and payload_of(each) < PACKET_BYTES}


def check_payloads(site: Site, clips: list[Path]) -> None:
    with join(2, box_group(2), box_port(2)) as box, head_end_socket() as head_end:
        sent = payloads(b"".join(clip.read_bytes() for clip in clips))

        def gets_only_those() -> bool:
            """A slow start or a still brings the slate, which is in the clear."""
            got = payloads(b"".join(box.recv(2000) for _ in range(400)))
            if any(key for _, key, _ in got - sent):
                raise SystemExit("FAILED: the box got a scrambled payload that the head-end did not send")
            return got <= sent and len({pid for pid, _, _ in got}) == 5

        def garbage_is_counted() -> bool:
            for rung in (LOW, HIGH):
                head_end.sendto(bytes(7 * PACKET_BYTES), (tier_group(2, rung), 5004))
            return "Malformed transport packets were dropped" in site.log_of("relay-0")

        await_that("the relay has counted malformed packets", garbage_is_counted)
        await_that("the box gets the head-end's payloads and access tables, and no others", gets_only_those)
    print("All of a box's payloads are the head-end's.")


def hls_refusal(url: str) -> str:
    try:
        urlopen(url, timeout=60).close()
        return ""
    except HTTPError as refusal:
        return refusal.read().decode()


def tell(folder: Path) -> None:
    site = Site(folder, 2)
    site.relay_flags += " --http 127.0.0.1:8080 --plain-http"
    site.write_ports()
    with ThreadPoolExecutor() as pool:
        encoding = [pool.submit(lambda rung: scramble(encode(folder / f"{rung}.ts", rung, TIERS_KBPS[rung], "320x180", 240)), rung)
                    for rung in (LOW, HIGH)]
        site.start(2, TIERS_KBPS, relays=1)
    clips = [each.result() for each in encoding]
    query = f"?device=tv&ticket={site.run('ticket 9 --site 0').stdout.strip()}"
    broadcast(list(zip(clips, TIERS_KBPS)), 2)
    box = Player("the box", f"{DESCRAMBLER} --miface=tv1 udp://@{box_group(1)}:{box_port(1)}", folder / "box.log")
    check_payloads(site, clips)
    await_that("HLS is refused", lambda: "scrambled, which HLS cannot carry" in hls_refusal(f"http://127.0.0.1:8080/channels/1/live.m3u8{query}"))
    players = [box, Player("HTTP", f"{DESCRAMBLER} --http-reconnect --loop http://127.0.0.1:8080/channels/1.ts{query}", folder / "http.log")]

    def scene(name: str, since_s: float, rung: int, pictures: int = 25) -> None:
        for player in players:
            await_that(f"{player.kind} shows tier {rung} after {name}", lambda: player.shows(rung, since_s, pictures))
        harms = [f"{each.kind} lost %d pictures, longest still %.2f s" % each.harm(since_s) for each in players if rung != SLATE]
        print(f"{time.monotonic() - box.started_s:4.0f} s {name}:", "; ".join(harms) or "all show the slate")

    scene("the start", box.started_s, HIGH)
    await_that("the box does not count as dark", lambda: not site.ask_patiently("why 1 --site 0")["place"].get("dark"))
    for name, mbps, rung in (("a cut", 0.6, LOW), ("a parking", 0.1, SLATE), ("a recovery", 0.6, LOW), ("a planned move", 100, HIGH)):
        since_s = time.monotonic()
        site.run(f"budget 0 {mbps}")
        scene(name, since_s, rung)
    players.pop().stop()  # its connection ends with the relay
    site.start_standby()
    since_s = time.monotonic()
    site.nodes["relay-0"].kill()
    scene("the relay's death", since_s, HIGH, 100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, help="an empty one, in which the logs are kept")
    options = parser.parse_args()
    enter_own_network()
    with tempfile.TemporaryDirectory() as temporary:
        tell(options.folder or Path(temporary))


if __name__ == "__main__":
    main()
