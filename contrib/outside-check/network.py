"""A network of real processes, what can be done to it, and the record of both."""

import contextlib
import datetime
import http.client
import json
import os
import select
import signal
import subprocess
import threading
import time
from types import SimpleNamespace as Row

EPOCH_S = 10


class Network:
    def __init__(self, programs, folder, size, seed, schemes):
        self.programs, self.folder = programs, folder
        lab = subprocess.Popen(
            [programs / "tallylab", "up", f"--nodes={size}", f"--dir={folder}", f"--seed={seed}",
             f"--epoch={EPOCH_S}s", f"--schemes={schemes}"], stdout=subprocess.DEVNULL)
        while not (folder / "cluster.json").exists():
            if lab.poll() is not None:
                raise SystemExit("tallylab up failed")
            time.sleep(0.2)
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.all = list(range(size))
        self.handles = [os.pidfd_open(node["pid"]) for node in self.nodes]
        command = [programs / "tallylab", "stamp", f"--dir={folder}", "-"]  # To start one for each call would take two cores.
        self.gateways = [(threading.Lock(), subprocess.Popen(command + [f"--node={n}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
                         for n in self.all]
        start = json.loads((folder / "node-0000/genesis.json").read_text())["start"]
        self.record = Row(
            size=size, start=datetime.datetime.fromisoformat(start).timestamp(),
            answers=[], deliveries=[], outages=[], disk_losses=[], expectations=[], steps=[])
        statuses = [self.call(n, "status", "/v1/status").body for n in self.all]
        self.record.threshold = statuses[0]["threshold"]
        self.record.neighbours = [set(s["neighbours"]) for s in statuses]
        self.record.committees = [s["committee"] for s in statuses]

    def call(self, node, kind, path, body=None, **notes):
        """Make one request, and record it. The code is 0 if no answer came."""
        answer = Row(node=node, kind=kind, asked=time.time(), code=0, body={}, **notes)
        if isinstance(body, dict):
            body = json.dumps(body)
        link = http.client.HTTPConnection(self.nodes[node]["api"].removeprefix("http://"), timeout=60)
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET" if body is None else "POST", path, body)
            response = link.getresponse()
            answer.body = json.loads(response.read())
            answer.code = response.status
        answer.got = time.time()
        self.record.answers.append(answer)
        return answer

    def stamps(self, node, fingerprints):
        turn, gateway = self.gateways[node]
        with turn:
            print(*fingerprints, file=gateway.stdin, flush=True)
            return json.loads(gateway.stdout.readline())["observations"]

    def verifies(self, document):
        path = self.folder / f"verify-{os.urandom(8).hex()}.json"
        path.write_text(json.dumps(document))
        command = [self.programs / "tallyfold", "verify", path, "--dir", self.nodes[0]["dir"]]
        return subprocess.run(command, capture_output=True).returncode == 0

    def expect(self, promise, kept, what):
        """Record a case that needs no history to judge."""
        self.record.expectations.append(Row(promise=promise, kept=kept, what=what, at=time.time()))

    def data(self, node):
        return self.folder / f"node-{node:04}/data"

    def running(self, node, wait_s=0):
        poller = select.poll()
        poller.register(self.handles[node], select.POLLIN)
        return not poller.poll(wait_s * 1000)

    def signal(self, nodes, number):
        for n in nodes:
            self.expect("alive", self.running(n), f"node {n} was to be running")
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.handles[n], number)

    def start(self, node):
        spec = self.nodes[node]
        env = os.environ | dict(pair.split("=") for pair in spec.get("env", []))
        with open(self.folder / f"logs/node-{node:04}.log", "a") as log:
            process = subprocess.Popen(spec["command"], env=env, stdout=log, stderr=log)
        self.handles[node] = os.pidfd_open(process.pid)

    @contextlib.contextmanager
    def outage(self, kind, nodes, do, undo):
        """A fault surely held from `done` to `undoing`, and may have from `began` to `ended`."""
        row = Row(kind=kind, nodes=set(nodes), began=time.time())
        do()
        row.done = time.time()
        yield
        row.undoing = time.time()
        undo()
        row.ended = time.time()
        self.record.outages.append(row)

    def killed(self, nodes):
        def kill():
            self.signal(nodes, signal.SIGKILL)
            for n in nodes:
                self.running(n, wait_s=30)
        return self.outage("kill", nodes, kill, lambda: [self.start(n) for n in nodes])

    def paused(self, nodes):
        return self.outage("pause", nodes, lambda: self.signal(nodes, signal.SIGSTOP),
                           lambda: self.signal(nodes, signal.SIGCONT))

    def cut_off(self, nodes, inward=True, outward=True):
        """Silently drop packets between these nodes and the rest. Clients still reach both."""
        def hosts(group):
            return "{" + ",".join(self.nodes[n]["address"].split(":")[0] for n in group) + "}"

        def nft(script):
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

        inside, outside = hosts(nodes), hosts(set(self.all) - set(nodes))
        rules = f"ip saddr {outside} ip daddr {inside} drop\n" if inward else ""
        rules += f"ip saddr {inside} ip daddr {outside} drop\n" if outward else ""
        table = f"table ip cut{nodes[0]}"
        script = table + " {\nchain drops {\ntype filter hook input priority 0\n" + rules + "}\n}\n"
        return self.outage("cut", nodes, lambda: nft(script), lambda: nft(f"delete {table}\n"))

    def disks_lost(self, nodes):
        self.record.disk_losses += [Row(node=n, at=time.time()) for n in nodes]
