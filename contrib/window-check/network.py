"""Real nodes and four authorities, founded as docs/founding.md says, and the ways to fail them."""

import datetime
import fcntl
import http.client
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from typing import Any, Callable, Iterable

Json = dict[str, Any]
AUTHORITIES = 4
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


class Unclear(Exception):
    """A scene could not be played to its end."""


def until(what: str, test: Callable[[], object], seconds: float, every: float = 0.25) -> None:
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            raise Unclear(f"waited {seconds:.0f} s in vain until {what}")
        time.sleep(every)


def host(node: int) -> str:
    return f"127.250.0.{node + 1}"


class Network:
    """Each process has a boot id and a memo folder of its own. Each node has a small ext4 disk, which can fill up or lose power."""

    def __init__(self, folder: pathlib.Path, program: pathlib.Path, disk_mb: int) -> None:
        self.folder, self.program, self.disk_mb = folder, program, disk_mb
        self.began, self.start, self.epoch_s, self.cuts = time.time(), 0.0, 0.0, 0
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.boots: dict[str, pathlib.Path] = {}
        self.programs: dict[str, pathlib.Path] = {}
        self.died: list[str] = []
        self.nodes: list[int] = []
        self.links = threading.local()
        self.shell(f"mount --bind --make-shared {folder} {folder} && mkdir {folder}/memo && mount -t tmpfs none {folder}/memo")

    def say(self, text: str) -> None:
        print(f"{time.time() - self.began:6.1f} {text}", flush=True)

    def shell(self, line: str) -> None:
        subprocess.run(line, shell=True, cwd=self.folder, check=True)

    def command(self, *args: str, via: int = 0) -> str:
        env = dict(os.environ, TALLYFOLD_API=f"{host(via)}:7401", TALLYFOLD_MEMO_DIR=str(self.folder / "memo"))
        done = subprocess.run([self.program, *args], cwd=self.folder, env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300)
        if done.returncode:
            raise Unclear(f"{' '.join(args)}: {done.stdout}")
        return done.stdout

    def found(self, nodes: int, init: list[str]) -> None:
        for n in range(nodes):
            self.command("keygen", "--dir", self.add_node(n), *self.addresses(n))
        for a in range(AUTHORITIES):
            self.command("keygen", "--dir", f"a{a}", "--role", "authority", "--address", f"127.250.1.{a + 1}:{7500 + a}")
            self.set(f"a{a}/authority.toml", "gap", "'1s'")
        cards = [f"n{n}/card.json" for n in self.nodes] + [f"a{a}/card.json" for a in range(AUTHORITIES)]
        self.command("init", "--out", "network", *init, *cards)
        self.start = datetime.datetime.fromisoformat(json.loads((self.folder / "network/genesis.json").read_text())["start"]).timestamp()
        for a in range(AUTHORITIES):
            self.spawn(f"a{a}", "authority", "run", "--network", "network")
        signed = self.folder / "a0"
        until("the first roster is signed", lambda: self.installs(signed), 120, 1)
        for n in self.nodes:
            self.command("install", "--dir", f"n{n}", str(signed))
            self.run(n)
        self.ready(self.nodes)
        self.epoch_s = self.status(0)["epoch_s"]

    def installs(self, source: pathlib.Path) -> bool:
        return not subprocess.run([self.program, "install", "--dir", "n0", source], cwd=self.folder, capture_output=True).returncode

    def set(self, file: str, key: str, value: str) -> None:
        path = self.folder / file
        path.write_text(f"{key} = {value}\n" + re.sub(rf"(?m)^{key} = .*\n", "", path.read_text()))

    def add_node(self, n: int) -> str:
        self.shell(f"truncate -s {self.disk_mb}M d{n}.img && mkfs.ext4 -q -m0 -b4096 d{n}.img && mkdir d{n} && mount -o loop d{n}.img d{n}")
        self.shell(f"mkdir -m700 d{n}/node && ln -s d{n}/node n{n}")
        self.nodes.append(n)
        return f"n{n}"

    def addresses(self, n: int) -> list[str]:
        return ["--address", f"{host(n)}:7400", "--listen", f"{host(n)}:7400", "--api", f"{host(n)}:7401"]

    def join(self) -> int:
        n = len(self.nodes)
        invitation = re.findall(r"tallyfold:\S+", self.command("authority", "invite", "--dir", f"a{n % AUTHORITIES}"))[-1]
        self.spawn(self.add_node(n), "join", *self.addresses(n), invitation)
        return n

    def spawn(self, name: str, *args: str) -> None:
        if name not in self.boots:
            self.boots[name] = self.folder / "memo" / str(uuid.uuid4())
            self.boots[name].mkdir()
            self.boots[name].with_suffix(".id").write_text(self.boots[name].name + "\n")
        boot, self.programs[name] = self.boots[name], self.program
        own_boot = ["unshare", "-m", "--propagation", "slave", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', f"{boot}.id"]
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen([*own_boot, self.program, *args, "--dir", name], cwd=self.folder, stdout=log, stderr=log,
                                                  env=dict(os.environ, TALLYFOLD_MEMO_DIR=str(boot)))

    def run(self, *nodes: int) -> None:
        for n in nodes:
            self.spawn(f"n{n}", "run")

    def end(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        process = self.running.pop(name)
        if process.poll() is not None:
            self.died.append(f"{name}: {(self.folder / f'{name}.log').read_text()[-600:]}")
        process.send_signal(how)
        process.wait(60)

    def stop(self, *nodes: int, how: signal.Signals = signal.SIGKILL) -> None:
        for n in nodes:
            self.end(f"n{n}", how)

    def send(self, how: signal.Signals, *nodes: int) -> None:
        for n in nodes:
            self.running[f"n{n}"].send_signal(how)

    def unplug(self, *nodes: int) -> None:
        """Cut the power: what was not synced is lost, and the next start is a new boot."""
        self.send(signal.SIGSTOP, *nodes)
        for n in nodes:
            disk = self.folder / f"d{n}"
            if not disk.is_mount():
                raise Unclear(f"{disk} is not a disk of its own")
            handle = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(handle, EXT4_SHUTDOWN, WITHOUT_FLUSH.to_bytes(4, sys.byteorder))
            os.close(handle)
        self.stop(*nodes)
        for n in nodes:
            until("a disk is free", lambda: not subprocess.run(["umount", self.folder / f"d{n}"], capture_output=True).returncode, 20)
            self.shell(f"mount -o loop d{n}.img d{n}")
            del self.boots[f"n{n}"]

    def data(self, n: int) -> pathlib.Path:
        return self.folder / f"n{n}" / "data"

    def back_up(self, n: int) -> None:
        self.shell(f"rm -rf backup{n} && cp -a d{n}/node backup{n}")

    def restore(self, n: int) -> None:
        shutil.rmtree(self.folder / f"d{n}/node")
        self.shell(f"cp -a backup{n} d{n}/node && sync -f d{n}")

    def cut(self, side: Iterable[int]) -> str:
        inside, outside = ("{" + ",".join(map(host, nodes)) + "}" for nodes in (set(side), set(range(100)) - set(side)))
        self.cuts += 1
        name = f"cut{self.cuts}"
        rules = f"ip saddr {inside} ip daddr {outside} drop\nip saddr {outside} ip daddr {inside} drop"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"table ip {name} {{\nchain c {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n")
        return name

    def heal(self, cut: str) -> None:
        subprocess.run(["nft", "delete", "table", "ip", cut], check=True)

    def call(self, n: int, path: str, body: Json | None = None) -> tuple[int, Json]:
        """The code is 0 if no answer came."""
        links: dict[int, http.client.HTTPConnection] = vars(self.links).setdefault("open", {})
        for _ in range(1 + (n in links)):
            link = links.setdefault(n, http.client.HTTPConnection(host(n), 7401, timeout=15))
            try:
                link.request("POST" if body else "GET", path, json.dumps(body) if body else None, {"Content-Type": "application/json"})
                answer = link.getresponse()
                return answer.status, json.load(answer)
            except (OSError, http.client.HTTPException, ValueError):
                links.pop(n).close()
        return 0, {}

    def status(self, n: int) -> Json:
        return self.call(n, "/v1/status")[1]

    def up(self) -> list[int]:
        return [n for n in self.nodes if f"n{n}" in self.running]

    def ready(self, nodes: Iterable[int], seconds: float = 120) -> None:
        until("all are ready", lambda: all(self.call(n, "/v1/ready")[0] == 200 for n in nodes), seconds, 0.5)

    def epoch(self, at: float) -> float:
        return (at - self.start) / self.epoch_s + 1
