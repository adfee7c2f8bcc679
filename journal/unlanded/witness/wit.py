"""Adds to rig.py: a wall clock for each node (libfaketime; the monotonic clock stays true), disks' copies, and monitors."""
import glob, os, random, shutil, signal, socket, ssl, threading, time
from rig import *


class Wit(Rig):
    def __init__(self, *args, clocks=(), **more):
        super().__init__(*args, **more)
        self.clocks = clocks

    def set_clock(self, name, seconds):
        (self.folder / "clock.tmp").write_text(f"{seconds:+}\n")
        os.replace(self.folder / "clock.tmp", self.folder / f"{name}.clock")

    def start(self, name):
        env = dict(self.env)
        if name in self.clocks:
            if not (self.folder / f"{name}.clock").exists():
                self.set_clock(name, 0)
            env |= {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_CACHE_DURATION": "1",
                    "FAKETIME_TIMESTAMP_FILE": str(self.folder / f"{name}.clock"), "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        with open(self.folder / f"{name}.log", "ab") as log:
            self.nodes[name] = subprocess.Popen([self.launcher, *self.commands[name]], cwd=self.folder, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def copy_disk(self, name, as_="old"):
        self.signal(name, signal.SIGSTOP)
        time.sleep(0.02)
        shutil.rmtree(self.folder / as_ / name, ignore_errors=True)
        shutil.copytree(self.folder / "data" / name, self.folder / as_ / name)
        self.signal(name, signal.SIGCONT)

    def put_disk(self, name, which):
        """`which` is kept, empty, or the name of a copy."""
        if which != "kept":
            shutil.rmtree(self.folder / "data" / name)
            if which != "empty":
                shutil.copytree(self.folder / which / name, self.folder / "data" / name)

    def restart_all(self, *names):
        threads = [threading.Thread(target=self.restart, args=(n,)) for n in names]
        [t.start() for t in threads], [t.join() for t in threads]

    def owner(self, viewer):
        return f"a{viewer.port % 10}"


class Monitor:
    """One run of a link monitor for one site, by forwarder.proto. It redials and repeats itself, as `tiercast monitor` does."""
    contexts = {}

    def __init__(self, rig, name, site, kbps):
        """With kbps None, it withdraws, and sets `done` once the forwarder has confirmed that."""
        self.rig, self.site, self.kbps, self.run, self.done, self.sent = rig, site, kbps, random.getrandbits(63) + 1, False, None
        if name not in self.contexts:
            keys = rig.folder / "keys" / name
            tls = self.contexts[name] = ssl.create_default_context(cafile=keys / "ca.pem")
            tls.check_hostname = False
            tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
            tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        self.tls = self.contexts[name]
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.thread.start()

    def stop(self):
        self.done = True

    def _run(self):
        frame = lambda body: len(body).to_bytes(4, "big") + body
        while not self.done and not self.rig.stopping:
            try:
                with self.tls.wrap_socket(socket.create_connection(("127.0.0.1", self.rig.port + 40), 20)) as link:
                    link.sendall(frame(b"TCST\x01"))
                    link.settimeout(0.2)
                    data, greeted = b"", False
                    while not self.done and not self.rig.stopping:
                        body = fixed64(4, self.run) + (number(6, 1) if self.kbps is None else number(1, self.kbps, True))
                        link.sendall(frame(nested(1, number(1, self.site) + nested(5, body))))
                        try:
                            more = link.recv(65536)
                        except socket.timeout:
                            continue
                        if not more:
                            raise ConnectionResetError
                        data += more
                        while len(data) >= 4 and len(data) >= (end := 4 + int.from_bytes(data[:4], "big")):
                            body, data = data[4:end], data[end:]
                            if greeted and Message(body).all(1) and self.kbps is None and b"\x30\x01" in body:
                                self.done = True
                            greeted = True
            except OSError:
                time.sleep(random.uniform(0.1, 0.5))
