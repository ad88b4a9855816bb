"""The members of one network, founded by `tallyfold init`, of whom a third lie. All that befalls them goes into the record."""

import base64
import contextlib
import datetime
import http.client
import json
import os
import pathlib
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from typing import Any, Callable, Iterable, Iterator

Json = dict[str, Any]
AUTHORITIES = ["a0", "a1", "a2", "a3"]


def host(n: int) -> str:
    return f"127.77.0.{n + 1}"


def has_closed(idle: socket.socket) -> bool:
    poller = select.poll()
    poller.register(idle, select.POLLIN)
    return bool(poller.poll(0))


def wait_until(what: str, test: Callable[[], object], seconds: float) -> None:
    deadline = time.time() + seconds
    while not test():
        if time.time() > deadline:
            raise TimeoutError(f"waited {seconds:.0f} s until {what}")
        time.sleep(0.3)


class Members:
    def __init__(self, programs: pathlib.Path, size: int, liars: list[int], epoch_s: int) -> None:
        """Found the network in the working folder, with every setting but the epoch left to `init`."""
        self.programs, self.liars, self.epoch_s = programs, liars, epoch_s
        self.honest = [n for n in range(size) if n not in liars]
        self.record: list[Json] = []
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.links, self.version = threading.local(), 1
        cards = [self.make_key(n) for n in range(size)]
        for name in AUTHORITIES:
            self.tallyfold("keygen", "--dir", name, "--role", "authority")
        print(self.tallyfold("init", "--out", "network", f"--epoch={epoch_s}s", *cards, *(f"{a}/card.json" for a in AUTHORITIES)).split("\n\n")[0])
        self.sign("network/rosters/1.roster", "--network", "network")
        self.origin = datetime.datetime.fromisoformat(json.loads(pathlib.Path("network/genesis.json").read_text())["start"]).timestamp()
        os.mkdir("den")
        pathlib.Path("den/attacks.jsonl").touch()
        pathlib.Path("den/keys.json").write_text(json.dumps({n: self.seed_of(n) for n in liars}))
        for name in AUTHORITIES + [f"n{n}" for n in range(size)]:
            self.tallyfold("install", "--dir", name, "network")
        self.start(range(size))
        wait_until("all are ready", lambda: all(self.ask(n, "/v1/ready")["code"] == 200 for n in range(size)), 120)
        status = self.ask(self.honest[0], "/v1/status")["page"]
        self.note("network", origin=self.origin, epoch_s=epoch_s, size=size, liars=liars, need=status["threshold"], bar=status["popular_claims"])

    def note(self, kind: str, **facts: Any) -> Json:
        self.record.append(event := {"kind": kind, "at": time.time(), **facts})
        return event

    def say(self, text: str) -> None:
        print(f"epoch {1 + (time.time() - self.origin) / self.epoch_s:5.1f}: {text}", flush=True)

    def tallyfold(self, *words: str) -> str:
        env = os.environ | {"TALLYFOLD_API": f"{host(self.honest[0])}:7401"}
        return subprocess.check_output([self.programs / "tallyfold", *words], env=env, text=True)

    def make_key(self, n: int) -> str:
        self.tallyfold("keygen", "--dir", f"n{n}", "--address", f"{host(n)}:7400", "--listen", f"{host(n)}:7400", "--api", f"{host(n)}:7401")
        return f"n{n}/card.json"

    def seed_of(self, n: int) -> str:
        [key] = pathlib.Path(f"n{n}/keys").iterdir()
        return base64.b64encode(base64.b64decode(key.read_text().split("-----")[2])[-32:]).decode()

    def sign(self, file: str, *options: str) -> None:
        for name in "a0", "a1", "a2", "a1", "a0":
            self.tallyfold("roster", "sign", "--dir", name, *options, file)

    def amend(self, *changes: str) -> None:
        """Submit the next roster version, which draws new committees."""
        self.version += 1
        file = f"{self.version}.roster"
        self.tallyfold("roster", "draft", "--dir", "a0", "--out", file, "--within=8s", *changes)
        self.sign(file)
        self.tallyfold("roster", "submit", file)
        for name in AUTHORITIES:
            self.tallyfold("roster", "fetch", "--dir", name)
        self.say(f"version {self.version} is submitted {' '.join(changes)}")

    def await_version(self) -> None:
        def begun() -> bool:
            return any(self.ask(n, "/v1/status")["page"].get("roster_version") == self.version for n in self.honest[:3])
        wait_until("the version begins", begun, 8 * self.epoch_s + 30)
        self.say(f"version {self.version} has begun")

    def attack(self, name: str, **terms: Any) -> None:
        self.note("attack", name=name, **terms)
        with open("den/attacks.jsonl", "a") as orders:
            orders.write(json.dumps({"attack": name, "by": self.liars} | terms) + "\n")

    def ask(self, n: int, path: str, body: Json | None = None) -> Json:
        """Make one request. The code is 0 if no answer came."""
        links: dict[int, http.client.HTTPConnection] = vars(self.links).setdefault("by_node", {})
        sent, code, page = time.time(), 0, {}
        link = links.pop(n, None) or http.client.HTTPConnection(host(n), 7401, timeout=12)
        if link.sock and has_closed(link.sock):
            link.close()
        try:
            link.request("POST" if body else "GET", path, json.dumps(body) if body else None, {"Content-Type": "application/json"})
            answer = link.getresponse()
            page, code = json.load(answer), answer.status
            links[n] = link
        except (OSError, http.client.HTTPException):
            link.close()
        return {"node": n, "sent": sent, "code": code, "page": page}

    def start(self, nodes: Iterable[int]) -> None:
        for n in nodes:
            program = [f"{self.programs}/tallylab", "liar", "--den", "den"] if n in self.liars else [f"{self.programs}/tallyfold", "run"]
            with open(f"n{n}.log", "a") as log:
                self.processes[n] = subprocess.Popen([*program, "--dir", f"n{n}"], stdout=log, stderr=log)

    def send(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for n in nodes:
            self.processes[n].send_signal(number)

    def stop(self, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        for n in nodes:
            self.note("stop", node=n, was_running=self.processes[n].poll() is None)
        self.send(nodes, number)
        for n in nodes:
            self.processes[n].wait(30)

    @contextlib.contextmanager
    def out(self, how: str, nodes: list[int]) -> Iterator[None]:
        """Record that these nodes may be out of reach from now until the block ends."""
        self.say(f"{how} {sorted(nodes)}")
        event = self.note("out", how=how, nodes=nodes)
        yield
        event["until"] = time.time()

    def kill(self, nodes: list[int], seconds: float, disk: str = "own") -> None:
        """They come back with their own disks, empty ones, or old ones from `back_up`."""
        with self.out(f"kill, {disk} disks", nodes):
            self.stop(nodes)
            for n in nodes if disk != "own" else []:
                self.note("loss", node=n)
                shutil.rmtree(f"n{n}/data")
                if disk == "old":
                    shutil.copytree(f"backup{n}", f"n{n}/data")
            time.sleep(seconds)
            self.start(nodes)

    def back_up(self, nodes: list[int]) -> None:
        for n in nodes:
            with self.out("back up", [n]):
                self.send([n], signal.SIGSTOP)
                os.waitpid(self.processes[n].pid, os.WUNTRACED)
                shutil.rmtree(f"backup{n}", ignore_errors=True)
                shutil.copytree(f"n{n}/data", f"backup{n}")
                self.send([n], signal.SIGCONT)

    def pause(self, nodes: list[int], seconds: float) -> None:
        with self.out("pause", nodes):
            self.send(nodes, signal.SIGSTOP)
            time.sleep(seconds)
            self.send(nodes, signal.SIGCONT)

    def cut(self, nodes: list[int], seconds: float) -> None:
        """Drop what passes between these and all other members, liars too. Clients still reach them."""
        side, rest = (",".join(host(n) for n in range(250) if (n in nodes) == inside) for inside in (True, False))
        drops = f"ip saddr {{{side}}} ip daddr {{{rest}}} drop; ip saddr {{{rest}}} ip daddr {{{side}}} drop;"
        with self.out("cut", nodes):
            subprocess.run(["nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops} }}; }}"], check=True)
            event = self.note("cut", nodes=nodes)
            time.sleep(seconds)
            event["until"] = time.time()
            subprocess.run(["nft", "delete table ip cut"], check=True)
