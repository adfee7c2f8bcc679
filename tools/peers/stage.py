"""The programs of one run, and its clock."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import network
from head_end import GROUP_PORT, group
from video import FPS, TIERS, Video

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LAUNCHER = ROOT / "cli/target/tiercast/bin/tiercast"


class Stage:
    def __init__(self, out: Path, name: str, launcher: Path, channels: list[int]) -> None:
        """`channels` has the channel of each viewer, counted from 1."""
        self.video = Video(out.resolve() / "video")
        self.video.encode()
        self.folder = out.resolve() / name
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()
        self.launcher = str(launcher.resolve())
        self.channels = channels
        self.start = 0.0
        self.programs: dict[str, subprocess.Popen[bytes]] = {}
        network.build(len(channels))

    def spawn(self, name: str, command: list[str]) -> None:
        with self.log(name).open("w") as log:
            self.programs[name] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def recording(self, viewer: int) -> Path:
        return self.folder / f"tv{viewer}.ts"

    def go_on_air(self, kind: str, number: int, ago_s: float = 0) -> None:
        self.start = time.time() - ago_s
        arguments = [str(each) for each in (HERE / "head_end.py", self.video.folder, self.start, kind, number)]
        self.spawn("head", [*network.inside("head"), sys.executable, *arguments])

    def wait_until(self, video_s: float) -> None:
        time.sleep(max(0, self.start + video_s - time.time()))

    def stop(self) -> None:
        for name, program in reversed(self.programs.items()):
            if program.poll() is not None:
                sys.exit(f"{name} ended early; see {self.log(name)}")
            program.terminate()
            program.wait()

    def start_tiercast(self, monitor: bool) -> None:
        """As in docs/multicast.md, with each node a process of its own."""
        self._describe_network()
        os.environ["TIERCAST_CLUSTER"] = str(self.folder / "keys/cluster.json")
        nodes = {
            "agent": f"--controller 127.0.0.1:7101 --forwarder 127.0.0.1:7600 --listen {network.SITE}:7500",
            "forwarder": "--data forwarder --bridge br0 --uplink up0 --ports ports.csv --leave-ms 0",
        } | ({"monitor": f"--interface {network.UPLINK}/out"} if monitor else {})
        self._tiercast("keys create keys --controller 127.0.0.1:7100")
        self._tiercast("init --keys keys/controller-0 --data controller --network network.yaml")
        self.spawn("controller", [self.launcher, "controller", "--keys", "keys/controller-0", "--data", "controller"])
        for role, flags in nodes.items():
            self._tiercast(f"keys enrol keys {role} {role}-1 --sites 0")
            self.spawn(role, [self.launcher, role, "--keys", f"keys/{role}-1", *flags.split()])
        visit = [self.launcher, "watch", "--viewer=1", "--for=0"]
        for _ in range(20):
            if subprocess.run(visit, capture_output=True, check=False).returncode == 0:
                return
            time.sleep(1)
        sys.exit(f"The site admits nobody; see the logs in {self.folder}")

    def start_receivers(self) -> None:
        """Each is `tiercast watch`, which is told nothing about its line."""
        tickets = [self._tiercast(f"ticket {viewer + 1} --site 0").strip() for viewer in range(len(self.channels))]
        self.go_on_air("multicast", max(self.channels))
        for viewer, channel in enumerate(self.channels):
            flags = f"--ticket {tickets[viewer]} --agent {network.SITE}:7500 --channel {channel} --output tv{viewer}.ts"
            self.spawn(f"tv{viewer}", [*network.inside(f"tv{viewer}"), self.launcher, "watch", *flags.split()])

    def _tiercast(self, arguments: str) -> str:
        done = subprocess.run(
            [self.launcher, *arguments.split()], cwd=self.folder, capture_output=True, text=True, check=False
        )
        if done.returncode != 0:
            sys.exit(f"tiercast {arguments}: {done.stderr}")
        return done.stdout

    def _describe_network(self) -> None:
        text = "sites: [{site: 0, uplink_mbps: 1000}]\nchannels:\n"
        for channel in sorted(set(self.channels)):
            text += f"  - number: {channel}\n    name: ch{channel}\n    tiers:\n"
            for kbps, height in TIERS.items():
                address = f"{group(channel, kbps)}:{GROUP_PORT}"
                text += f'      - {{kbps: {kbps}, height: {height}, fps: {FPS}, codec: h264, address: "{address}"}}\n'
        (self.folder / "network.yaml").write_text(text)
        ports = "".join(f"{viewer + 1},line{viewer}\n" for viewer in range(len(self.channels)))
        (self.folder / "ports.csv").write_text("viewer,port\n" + ports)
