"""A small real cluster, started with the documented commands, and its operator."""
import json
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Optional

from drive.proxy import Proxies
from rig.players import WebPlayer, call, exchange
from rig.script import LAUNCHER, need, send, spawn, tiercast, until

LADDER = {2000: 3.0, 3000: 3.4, 4500: 3.8, 7800: 4.3}
PEERS, SITES, API = range(3)  # a controller's ports, counted from its first
FIRST_PORTS = {"c": 7100, "a": 7500, "f": 7600}
FIRST_PROXY_PORT = 7700


def group(channel: int, tier: int) -> str:
    return f"239.1.{channel}.{tier}"


def network(channels: int = 2, ladder: dict[int, float] = LADDER, sites: int = 1, mbps: int = 100) -> dict[str, Any]:
    """Every channel has the ladder's rates and scores, on `group(channel, 1)`, `group(channel, 2)` and so on."""
    def tiers(channel: int) -> list[dict[str, Any]]:
        return [{"kbps": kbps, "height": 180 * tier, "fps": 25, "codec": "h264", "scores": {"tv": score},
                 "address": f"{group(channel, tier)}:5004"} for tier, (kbps, score) in enumerate(ladder.items(), 1)]

    return {"require_addresses": True, "sites": [{"site": site, "uplink_mbps": mbps} for site in range(sites)],
            "channels": [{"number": n, "name": f"c{n}", "tiers": tiers(n)} for n in range(1, channels + 1)]}


def save(settings: dict[str, Any]) -> str:
    """Writes the network's file, and returns its name."""
    Path("network.yaml").write_text(json.dumps(settings))
    return "network.yaml"


def port(node: str, offset: int = 0) -> int:
    return FIRST_PORTS[node[0]] + 10 * int(node[1:]) + offset


class Cluster:
    """The controllers c0, c1 and so on, and at site 0 the forwarder f0, the agent a0 and its standbys a1 and so on."""

    def __init__(self, settings: dict[str, Any], controllers: int = 1, agents: int = 1, host: str = "127.0.0.1",
                 proxied: bool = False) -> None:
        """Only a `proxied` cluster can be partitioned."""
        self.controllers, self.agents = [f"c{n}" for n in range(controllers)], [f"a{n}" for n in range(agents)]
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        # A script may set these for a node before it starts.
        self.flags: dict[str, Sequence[str]] = {}
        self.launchers: dict[str, Sequence[str]] = {}
        self.hosts: dict[str, str] = {}

        self._host, self._forwarders = host, dict.fromkeys(self.agents, "f0")
        self._roles = {agent: "any" if agent == "a0" else "standby" for agent in self.agents}
        dials = [(one, other, port(other)) for one in self.controllers for other in self.controllers if one != other]
        dials += [(agent, other, port(other, SITES)) for agent in self.agents for other in self.controllers]
        self._links = [(a, b, FIRST_PROXY_PORT + n, to) for n, (a, b, to) in enumerate(dials) if proxied]
        self._proxies = Proxies(self._links, Path.cwd()) if proxied else None

        tiercast("keys", "create", "keys", *(f"--controller={self.address(name)}" for name in self.controllers))
        for role, name in ("forwarder", "f0"), ("monitor", "monitor"), *(("agent", agent) for agent in self.agents):
            tiercast("keys", "enrol", "keys", role, name, "--sites", 0)
        for name in self.controllers:
            tiercast("init", *self._folders(name), "--network", save(settings))
        self._token = json.loads(Path("keys/cluster.json").read_text())["token"]
        self._tls = ssl.create_default_context(cafile="keys/ca/ca.pem")

    def address(self, node: str, offset: int = 0) -> str:
        return f"{self.hosts.get(node, self._host)}:{port(node, offset)}"

    # Nodes

    def up(self) -> "Cluster":
        self.start(*self.controllers, "f0", *self.agents)
        self.await_site()
        if len(self.agents) > 1:
            until("a standby is known", lambda: self.api("tickets", {"viewer": 1, "site": "0"}).get("standby"))
        time.sleep(4)  # docs/standby.md: a new standby is ready after about 3 s
        return self

    def start(self, *names: str) -> None:
        for name in names:
            command = *self.launchers.get(name, [LAUNCHER]), *self._arguments(name), *self.flags.get(name, ())
            self.nodes[name] = spawn(name, *command)

    def signal(self, name: str, how: int) -> None:
        send(self.nodes[name], how)

    def kill(self, *names: str, gently: bool = False) -> None:
        for name in names:
            self.signal(name, signal.SIGTERM if gently else signal.SIGKILL)
            self.nodes.pop(name).wait()

    def wipe(self, *names: str) -> None:
        self.kill(*names)
        for name in names:
            shutil.rmtree(f"data/{name}")

    def restore(self, backup: str) -> None:
        """The manual's steps after the loss of the controllers' disks."""
        self.wipe(*self.controllers)
        for name in self.controllers:
            tiercast("restore", backup, *self._folders(name))
        self.start(*self.controllers)
        self.await_controllers()

    def move_site(self, agent: str, forwarder: str) -> None:
        """The manual's steps, to a new agent and perhaps a new forwarder."""
        new = [("agent", agent)] + [("forwarder", forwarder)] * (forwarder not in self.nodes)
        self._forwarders[agent], self._roles[agent] = forwarder, "take_over"
        for role, name in new:
            tiercast("keys", "enrol", "keys", role, name, "--sites", 0)
        self.start(*(name for _, name in new))
        until("the site has moved", lambda: self.api("sites/0")["agent"] == self.address(agent))
        time.sleep(6)
        self.kill(*["a0", "f0"][:len(new)], gently=True)

    def await_controllers(self) -> None:
        for name in self.controllers:
            until(f"{name} is ready", lambda: exchange(self.address(name, API), "/readyz", tls=self._tls)[0] == 200)

    def await_site(self) -> None:
        self.await_controllers()
        until("the site is served", lambda: self.site()["condition"] in ("ok", "recovering", "short", "parking"))

    def owns_site(self, agent: str) -> bool:
        return call(self.address(agent), "ready/0")[0] == 200

    def block(self, senders: Sequence[str], receivers: Sequence[str]) -> None:
        need(self._proxies, "the cluster is not proxied").block([(a, b) for a in senders for b in receivers])

    def heal(self, senders: Sequence[str], receivers: Sequence[str]) -> None:
        need(self._proxies, "the cluster is not proxied").heal([(a, b) for a in senders for b in receivers])

    # The operator

    def ask(self, path: str, body: object = None, method: str = "", at: str = "c0", token: str = "") -> tuple[int, Any]:
        return exchange(self.address(at, API), f"/v1/{path}", token or self._token, body, method, self._tls)

    def api(self, path: str, body: object = None, method: str = "", at: str = "c0") -> Any:
        """A call that must succeed."""
        status, answer = self.ask(path, body, method, at)
        need(status == 200, f"{path}: {status} {answer}")
        return answer

    def site(self) -> Any:
        return self.api("sites/0")["summary"]

    def budget(self, kbps: Optional[int], site: int = 0) -> str:
        """Declares it, or withdraws it if it is None, and returns its state."""
        entry = {"site": site, "withdraw": True} if kbps is None else {"site": site, "kbps": kbps}
        return str(self.api("budgets", {"source": "noc", "budgets": [entry]})["sites"][0]["state"])

    def place(self, viewer: int) -> Any:
        """What the API says that the viewer holds; None if it is not admitted."""
        return self.ask(f"viewers/{viewer}?site=0")[1].get("place")

    def ticket(self, viewer: int, priority: str = "standard") -> str:
        return str(self.api("tickets", {"viewer": viewer, "site": "0", "priority": priority})["ticket"])

    def player(self, viewer: int, priority: str = "standard") -> WebPlayer:
        return WebPlayer(viewer, self.ticket(viewer, priority), [self.address(agent) for agent in self.agents])

    def _folders(self, name: str) -> list[str]:
        return ["--keys", f"keys/controller-{name[1:]}" if name[0] == "c" else f"keys/{name}", "--data", f"data/{name}"]

    def _arguments(self, name: str) -> list[str]:
        routes = {f"{self._host}:{to}": f"127.0.0.1:{proxy}" for dialler, _, proxy, to in self._links if dialler == name}
        if name[0] == "c":
            return ["controller", *self._folders(name), "--peer", ",".join(map(self.address, self.controllers)),
                    *(f"--route={listed}={proxy}" for listed, proxy in routes.items())]
        if name[0] == "f":
            return ["forwarder", *self._folders(name), "--listen", self.address(name)]
        lane = {"sites": "0", "listen": self.address(name), "forwarder": self.address(self._forwarders[name]), "routes": routes}
        Path(f"{name}.yaml").write_text(json.dumps({
            "keys": f"keys/{name}", "controllers": [self.address(each, SITES) for each in self.controllers],
            "role": self._roles[name], "http": True, "plain_http": self._host != "127.0.0.1", "lanes": [lane]}))
        return ["agent", "--config", f"{name}.yaml"]
