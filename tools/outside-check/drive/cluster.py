"""A cluster on loopback, made with the commands of docs/install.md, with a proxy on every link."""

import json
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import network
from drive.proxy import Proxies
from record import now

CONTROLLERS = [f"controller-{n}" for n in range(3)]
PATIENCE_S = 90


class Stuck(Exception):
    """The cluster did not do, in PATIENCE_S, something that it must do in the end."""


def wait_until(what, condition):
    """Returns what the condition gave."""
    deadline = now() + PATIENCE_S
    while not (found := condition()):
        if now() > deadline:
            raise Stuck(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)
    return found


def free_ports(first):
    """Ports below the ephemeral range, so that no connection takes one while its node is down."""
    for port in range(first or random.SystemRandom().randrange(17_000, 31_000), 65_536):
        try:
            with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
        except OSError:
            continue
        yield port


def address(port):
    return f"127.0.0.1:{port}"


class Cluster:
    def __init__(self, distribution, earlier, folder, first_port):
        self.folder = folder
        self.keys = folder / "keys"
        self.proxies = None
        self._distributions = distribution, earlier
        self.start_on_earlier_release(False)
        self._commands, self._processes, self._links = {}, {}, []
        self._lock, self._closed = threading.Lock(), False
        self._ports = free_ports(first_port)
        self.peer_port, self.site_port, self.api_port = ({c: next(self._ports) for c in CONTROLLERS} for _ in range(3))
        self.forwarder_port = {half: next(self._ports) for half in network.SITES_OF}
        self.agent_ports = {half: [next(self._ports), next(self._ports)] for half in network.SITES_OF}  # in use, spare
        self.standby_ports = {half: [next(self._ports), next(self._ports)] for half in network.SITES_OF}
        self._agent_settings = {}

    def create(self, for_orders):
        (self.folder / "network.yaml").write_text(network.as_yaml(for_orders))
        listed = [f"{address(self.peer_port[c])},{self.site_port[c]},{self.api_port[c]}" for c in CONTROLLERS]
        self._run(["keys", "create", "keys", *(f"--controller={one}" for one in listed)])
        steps = [["keys", "enrol", "keys", "monitor", "monitor", "--sites", span(network.SITES)]]
        for name in CONTROLLERS:
            steps.append(["init", *_folders(name), "--network", "network.yaml"])
            self._describe_controller(name)
        for half, sites in network.SITES_OF.items():
            for name in (*network.agents_of(half), f"forwarder-{half}"):
                steps.append(["keys", "enrol", "keys", name.split("-")[0], name, "--sites", span(sites)])
            self._describe_site(half)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self._run, steps))
        self.proxies = Proxies(self._links, self.folder)
        standbys = [name for half in network.SITES_OF for name in network.agents_of(half)[1:]]
        self.start([name for name in self._commands if name not in standbys])

    def start_on_earlier_release(self, earlier: bool) -> None:
        """Chooses the release of the nodes that start from now on, and of the commands."""
        self._program = str(self._distributions[earlier].resolve() / "bin" / "tiercast")

    def start(self, names):
        started = {name: self._readies(name) for name in names}
        for name in names:
            with self._lock, open(self.folder / f"{name}.log", "ab") as log:
                if self._closed:
                    raise Stuck("the run has ended")
                command = [self._program, *self._commands[name]]
                self._processes[name] = subprocess.Popen(
                    command, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
        for name in names:
            wait_until(f"{name} to start", lambda: self._readies(name) > started[name] or not self._runs(name))
            if not self._runs(name):
                raise Stuck(f"{name} stopped as it started: see its log")

    def kill(self, name):
        """Returns whether it was this that ended it."""
        self._processes[name].kill()
        return self._processes[name].wait() == -signal.SIGKILL

    def stop(self, *names: str) -> None:
        """As a service manager does."""
        for name in names:
            if not self._runs(name):
                raise Stuck(f"{name} stopped by itself: see its log")
            self._processes[name].terminate()
        wait_until(f"{names} to stop", lambda: not any(map(self._runs, names)))

    def await_safe_to_restart(self, role: str, which: str) -> None:
        self._run(["cluster", "safe-to-restart", role, which, f"--wait={PATIENCE_S}s", "--cluster=keys/cluster.json"])

    def pause(self, name):
        """Returns, once every thread has stopped, whether it did stop."""
        process = self._processes[name]
        process.send_signal(signal.SIGSTOP)
        return os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED

    def resume(self, name):
        self._processes[name].send_signal(signal.SIGCONT)

    def start_second_agent(self, half):
        """Starts one on the spare port. The first runs on under the name that this returns."""
        with self._lock:
            self._processes[f"former-agent-{half}"] = self._processes[f"agent-{half}"]
        self.agent_ports[half].reverse()
        self._write_agent_settings(half, f"agent-{half}")
        self.start([f"agent-{half}"])
        return f"former-agent-{half}"

    def addresses(self, half: str) -> dict[str, str]:
        """Where each of a half's agents listens."""
        ports = self.agent_ports[half][0], *self.standby_ports[half]
        return dict(zip(network.agents_of(half), map(address, ports)))

    def copy_disk(self, name):
        shutil.rmtree(self.folder / "old" / name, ignore_errors=True)
        shutil.copytree(self.folder / "data" / name, self.folder / "old" / name)

    def swap_disk(self, name, disk):
        if disk != "kept":
            shutil.rmtree(self.folder / "data" / name)
        if disk == "old":
            shutil.copytree(self.folder / "old" / name, self.folder / "data" / name)

    def fill_disk(self, name: str, full: bool) -> None:
        """A limit of no bytes on its files fails every write, and takes no privilege to set."""
        limits = 0 if full else resource.RLIM_INFINITY, resource.RLIM_INFINITY
        resource.prlimit(self._processes[name].pid, resource.RLIMIT_FSIZE, limits)

    def back_up(self) -> None:
        self._run(["backup", "backup.json", "--cluster", "keys/cluster.json"])

    def restore(self, controller: str) -> None:
        self._run(["restore", "backup.json", *_folders(controller)])

    def running_agents(self, half: str) -> list[str]:
        return [name for name in network.agents_of(half) if name in self._processes and self._runs(name)]

    def pids(self) -> dict[str, int]:
        with self._lock:
            return {name: process.pid for name, process in self._processes.items() if process.returncode is None}

    def stopped(self):
        return [name for name in self._commands if name in self._processes and not self._runs(name)]

    def close(self):
        with self._lock:
            self._closed = True
        for name in self._processes:
            self.kill(name)
        if self.proxies:
            self.proxies.close()

    def _runs(self, name):
        return self._processes[name].poll() is None

    def _readies(self, name):
        log = self.folder / f"{name}.log"
        return log.read_bytes().count(name.split("-")[0].encode() + b" ready") if log.exists() else 0

    def _run(self, arguments):
        done = subprocess.run([self._program, *arguments], cwd=self.folder, capture_output=True, text=True)
        if done.returncode:
            raise Stuck(f"tiercast {' '.join(arguments)}: {done.stdout}{done.stderr}")

    def _route(self, dialler, dialled, port):
        self._links.append((dialler, dialled, next(self._ports), port))
        return address(port), address(self._links[-1][2])

    def _describe_controller(self, name):
        routes = [self._route(name, other, self.peer_port[other]) for other in CONTROLLERS if other != name]
        peers = ",".join(map(address, self.peer_port.values()))
        self._commands[name] = ["controller", *_folders(name), "--peer", peers]
        self._commands[name] += [f"--route={listed}={dialled}" for listed, dialled in routes]

    def _describe_site(self, half):
        forwarder = f"forwarder-{half}"
        self._commands[forwarder] = ["forwarder", *_folders(forwarder), "--listen", address(self.forwarder_port[half])]
        for agent in network.agents_of(half):
            self._describe_agent(half, agent, forwarder)

    def _describe_agent(self, half, agent, forwarder):
        routes = [self._route(agent, c, self.site_port[c]) for c in CONTROLLERS]
        routes.append(self._route(agent, forwarder, self.forwarder_port[half]))
        lane = {
            "sites": span(network.SITES_OF[half]),
            "forwarder": address(self.forwarder_port[half]),
            "routes": dict(routes),
        }
        settings = {"keys": f"keys/{agent}", "controllers": [*map(address, self.site_port.values())], "lanes": [lane]}
        self._agent_settings[agent] = settings
        self._write_agent_settings(half, agent)
        self._commands[agent] = ["agent", "--config", f"{agent}.yaml"]

    def _write_agent_settings(self, half, agent):
        self._agent_settings[agent]["lanes"][0]["listen"] = self.addresses(half)[agent]
        (self.folder / f"{agent}.yaml").write_text(json.dumps(self._agent_settings[agent], indent=1))


def _folders(name):
    return ["--keys", f"keys/{name}", "--data", f"data/{name}"]


def span(sites):
    return f"{sites[0]}-{sites[-1]}"
