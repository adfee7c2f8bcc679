#!/usr/bin/env python3
"""Times uploads of a fleet's ports table to three controllers on loopback, and shows what they cost in heap and in commits."""
import argparse
import http.client
import json
import random
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LAUNCHER = str(Path(__file__).resolve().parents[1] / "cli/target/tiercast/bin/tiercast")


def table(sites: int, lines: int, seed: int) -> str:
    """The same viewers whatever the seed, in no order, with every column."""
    viewers, draw = iter(random.Random(0).sample(range(10**9, 10**10), sites * lines)), random.Random(seed)
    rows = [f"{site},{next(viewers)},line{line},{draw.choice(['', 'tv'])},{draw.choice(['basic', 'standard', 'premium'])},"
            f"{draw.randrange(8, 300)},{draw.choice(['basic', 'basic sport', 'basic film', ''])}\n"
            for site in range(sites) for line in draw.sample(range(lines), lines)]
    draw.shuffle(rows)
    return "site,viewer,port,igmp_device,priority,line_mbps,line_packages\n" + "".join(rows)


class Cluster:
    def __init__(self, folder: Path, sites: int) -> None:
        self.folder = folder
        (folder / "network.yaml").write_text(json.dumps({
            "sites": [{"site": site, "uplink_mbps": 2000} for site in range(sites)],
            "channels": [{"number": 1, "name": "one", "tiers": [{"kbps": 500, "height": 360, "fps": 25, "codec": "h264"}]}]}, indent=1))
        self.run("keys create keys" + "".join(f" --controller 127.0.0.1:7{number + 1}00" for number in range(3)))
        for number in range(3):
            self.run(f"init --keys keys/controller-{number} --data data-{number} --network network.yaml")
        self.nodes = [subprocess.Popen([LAUNCHER, "controller", f"--keys=keys/controller-{number}", f"--data=data-{number}",
                                        "--peer=127.0.0.1:7100,127.0.0.1:7200,127.0.0.1:7300"],
                                       cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for number in range(3)]

    def run(self, command: str) -> None:
        subprocess.run(["env", "TIERCAST_CLUSTER=keys/cluster.json", LAUNCHER, *command.split()],
                       cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def poster(self) -> Callable[[str, object], None]:
        token = json.loads((self.folder / "keys/cluster.json").read_text())["token"]
        link = http.client.HTTPSConnection("127.0.0.1", 7102, context=ssl.create_default_context(cafile=self.folder / "keys/ca/ca.pem"))

        def post(path: str, body: object) -> None:
            link.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {token}"})
            answer = link.getresponse()
            text = answer.read()
            assert answer.status == 200, text
        return post

    def live_mb(self) -> float:
        return int(subprocess.check_output(["jcmd", str(self.nodes[2].pid), "GC.class_histogram"]).split()[-1]) / 1e6

    def time(self, name: str, work: Callable[[], None]) -> None:
        """Meanwhile it declares budgets. Their sites have no agents, so each is answered as soon as it is committed."""
        post, began, commits = self.poster(), time.monotonic(), []
        with ThreadPoolExecutor() as pool:
            working = pool.submit(work)
            while not working.done():
                asked = time.monotonic()
                post("/v1/budgets", {"budgets": [{"site": random.randrange(12), "kbps": random.randrange(1, 10**6)}]})
                commits.append(1000 * (time.monotonic() - asked))
                time.sleep(0.01)
            working.result()
        commits.sort()
        print(f"{name}: {time.monotonic() - began:.1f} s; commits took {commits[len(commits) // 2]:.0f} ms,"
              f" p99 {commits[len(commits) * 99 // 100]:.0f}, most {commits[-1]:.0f}", flush=True)


def measure(cluster: Cluster, sites: int, lines: int) -> None:
    for seed in range(3):
        (cluster.folder / f"{seed}.csv").write_text(table(sites, lines, seed))
    time.sleep(15)
    cluster.time("warming up", lambda: time.sleep(20))
    cluster.time("at rest", lambda: time.sleep(10))
    before_mb = cluster.live_mb()
    for seed in range(3):
        cluster.time("the command, with every row new", lambda: cluster.run(f"ports {seed}.csv"))
    cluster.time("the command, with no change", lambda: cluster.run("ports 2.csv"))
    print(f"live heap: {before_mb:.0f} MB before, {cluster.live_mb():.0f} after")
    for count in (1, sites // 6):
        text = table(count, lines, 9)
        cluster.time(f"CSV to the API, {count} sites", lambda: cluster.poster()("/v1/ports", {"table": text, "allow_removal": True}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=3000, help="at least 12")
    parser.add_argument("--lines", type=int, default=667)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), options.sites)
        try:
            measure(cluster, options.sites, options.lines)
        finally:
            for node in cluster.nodes:
                node.kill()
                node.wait()


if __name__ == "__main__":
    main()
