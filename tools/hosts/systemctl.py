#!/usr/bin/python3
"""Stands in for systemctl on a test host, where systemd is not process 1.

It runs an installed service as its unit says: the command, user, capabilities, environment, restarts, signals and
read-only root. It sets no limits and knows no dependencies. A service's output goes to /var/log/UNIT.log.
"""
import os
import pwd
import shlex
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

VERBS = ("start", "stop", "restart", "enable", "disable", "is-active", "is-enabled", "show", "daemon-reload", "reset-failed")


class Service:
    def __init__(self, name: str) -> None:
        self.name = name.removesuffix(".service")
        self.file = Path(f"/lib/systemd/system/{self.name}.service")
        self.wanted = Path(f"/etc/systemd/system/multi-user.target.wants/{self.name}.service")
        self.state = Path(f"/run/systemd/{self.name}.active")  # holds the main process's id
        self.stopping = Path(f"/run/systemd/{self.name}.stopping")  # holds the signal's name
        files = [self.file, *sorted(Path(f"/etc/systemd/system/{self.name}.service.d").glob("*.conf"))]
        self.lines = [line for file in files if file.exists() for line in file.read_text().splitlines()]

    def words(self, key: str) -> list[str]:
        return [word for line in self.lines if line.startswith(key + "=") for word in shlex.split(line.partition("=")[2])]

    def start(self) -> None:
        if self.state.exists():
            return
        self.stopping.unlink(missing_ok=True)
        self.state.write_text("0")
        if os.fork() == 0:
            os.setsid()
            log = os.open(f"/var/log/{self.name}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
            for number, source in enumerate((os.open(os.devnull, os.O_RDONLY), log, log)):
                os.dup2(source, number)
            os.closerange(3, 1024)
            try:
                while self._restarts_after(self._run()):
                    pass
            finally:
                self.state.unlink()
            sys.exit()

    def stop(self, key: str) -> None:
        self.stopping.write_text((self.words(key) or ["SIGTERM"])[0])
        while self.state.exists():
            time.sleep(0.05)

    def _run(self) -> int:
        environment = self._environment()
        for folder in self.words("RuntimeDirectory"):
            subprocess.run(["install", "--directory", "--owner", self.words("User")[0], f"/run/{folder}"], check=True)
        main = subprocess.Popen(self._command(environment), env=environment, cwd="/")
        self.state.write_text(str(main.pid))
        while main.poll() is None:
            if self.stopping.exists() and (name := self.stopping.read_text()):
                main.send_signal(signal.Signals[name])
                break
            time.sleep(0.05)
        main.wait()
        if after := [word.removeprefix("-") if n == 0 else word.replace("$$", "$") for n, word in enumerate(self.words("ExecStopPost"))]:
            status = str(main.returncode) if main.returncode >= 0 else signal.Signals(-main.returncode).name.removeprefix("SIG")
            subprocess.run(self._confined(after), env={**environment, "EXIT_STATUS": status}, cwd="/", check=False)
        for folder in self.words("RuntimeDirectory"):
            shutil.rmtree(f"/run/{folder}")
        return main.returncode

    def _restarts_after(self, status: int) -> bool:
        clean = str(status) in ["0", *self.words("SuccessExitStatus")]
        if self.stopping.exists() or str(status) in self.words("RestartPreventExitStatus") or clean and self.words("Restart") != ["always"]:
            return False
        time.sleep(float(self.words("RestartSec")[0]))
        return not self.stopping.exists()

    def _environment(self) -> dict[str, str]:
        pairs = ["PATH=/usr/sbin:/usr/bin", f"HOME={pwd.getpwnam(self.words('User')[0]).pw_dir}",
                 *(f"CACHE_DIRECTORY=/var/cache/{name}" for name in self.words("CacheDirectory")), *self.words("Environment")]
        for name in self.words("EnvironmentFile"):
            file = Path(name.removeprefix("-"))
            if file.exists() or not name.startswith("-"):
                pairs += [line for line in file.read_text().splitlines() if "=" in line and not line.startswith("#")]
        return {key: value.strip("\"'") for key, _, value in (pair.partition("=") for pair in pairs)}

    def _command(self, environment: dict[str, str]) -> list[str]:
        return self._confined([part for word in self.words("ExecStart")
                               for part in (environment.get(word[1:], "").split() if word.startswith("$") else [word])])

    def _confined(self, command: list[str]) -> list[str]:
        user = self.words("User")[0]
        capabilities = ",".join(["-all", *("+" + name.removeprefix("CAP_").lower() for name in self.words("AmbientCapabilities"))])
        mounts = [f"mount --bind /var/{under}/{name} /var/{under}/{name}"
                  for under, key in (("lib", "StateDirectory"), ("cache", "CacheDirectory")) for name in self.words(key)]
        if self.words("ProtectSystem") == ["strict"]:
            mounts += [f"mount -t tmpfs -o {'rw' if self.words('PrivateTmp') else 'ro'} tmpfs /tmp", "mount -o remount,bind,ro /"]
        return ["unshare", "--mount", "sh", "-ec", "; ".join([*mounts, 'exec "$@"']), "sh",
                "setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups", f"--inh-caps={capabilities}",
                f"--ambient-caps={capabilities}", *(["--no-new-privs"] if self.words("NoNewPrivileges") else []), *command]


def carry_out(verb: str, service: Service, flags: list[str]) -> int:
    if verb == "show":
        print(f"Id={service.name}.service", f"LoadState={'loaded' if service.file.exists() else 'not-found'}",
              f"ActiveState={'active' if service.state.exists() else 'inactive'}",
              f"MainPID={service.state.read_text() if service.state.exists() else 0}", sep="\n")
    elif verb in ("is-active", "is-enabled"):
        mark, yes, no = (service.state, "active", "inactive") if verb == "is-active" else (service.wanted, "enabled", "disabled")
        if "--quiet" not in flags:
            print(yes if mark.exists() else no)
        return 0 if mark.exists() else 3 if verb == "is-active" else 1
    elif not service.file.exists():
        print(f"Unit {service.name}.service not found.", file=sys.stderr)
        return 5
    if verb in ("enable", "disable"):
        service.wanted.unlink(missing_ok=True)
    if verb == "enable":
        service.wanted.parent.mkdir(parents=True, exist_ok=True)
        service.wanted.symlink_to(service.file)
    if verb in ("stop", "restart") or verb == "disable" and "--now" in flags:
        service.stop("RestartKillSignal" if verb == "restart" else "KillSignal")
    if verb in ("start", "restart") or verb == "enable" and "--now" in flags:
        service.start()
    return 0


def main() -> int:
    flags = [word for word in sys.argv[1:] if word.startswith("-")]
    verb, *names = [word for word in sys.argv[1:] if word not in flags] or [""]
    if verb not in VERBS:
        raise SystemExit(f"this stand-in for systemctl knows only {', '.join(VERBS)}")
    return max((carry_out(verb, Service(name), flags) for name in names), default=0)


if __name__ == "__main__":
    sys.exit(main())
