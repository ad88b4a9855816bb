"""A network of real processes, which all share one core."""

import http.client
import json
import pathlib
import subprocess
import threading
import time
import tomllib

from ledger import EPOCH_S, Json

NODES = 12


class Nodes:
    def __init__(self, programs: pathlib.Path, folder: pathlib.Path, settings: str, core: int) -> None:
        self.links, pinned = threading.local(), ["taskset", "-c", str(core)]
        self.stampers: list[subprocess.Popen[bytes]] = []
        node, lab = str(programs / "tallyfold"), str(programs / "tallylab")
        if settings == "init":
            subprocess.run([node, "init", f"--out={folder}", f"--local={NODES}", f"--epoch={EPOCH_S}s"], check=True, capture_output=True)
            homes = sorted(folder.glob("node*"))
            self.apis = [tomllib.loads((home / "node.toml").read_text())["api"] for home in homes]
            for home in homes:
                subprocess.Popen(pinned + [node, "run", f"--dir={home}"], stderr=open(home / "log", "w"))
        else:
            up = subprocess.Popen(pinned + [lab, "up", f"--dir={folder}", f"--nodes={NODES}", f"--epoch={EPOCH_S}s"], stdout=subprocess.DEVNULL)
            while not (folder / "cluster.json").exists() and up.poll() is None:
                time.sleep(0.5)
            self.apis = [n["api"].removeprefix("http://") for n in json.loads((folder / "cluster.json").read_text())["nodes"]]
            self.stampers = [subprocess.Popen([lab, "stamp", f"--dir={folder}", f"--node={n}", "-"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                             for n in range(NODES)]
        while any(self.call(n, "/v1/ready")[0] != 200 for n in range(NODES)):
            time.sleep(0.5)

    def call(self, node: int, path: str, body: bytes | None = None) -> tuple[int, Json]:
        """The code is 0 if no answer came."""
        link = vars(self.links).setdefault(str(node), http.client.HTTPConnection(self.apis[node], timeout=45))
        try:
            link.request("POST" if body else "GET", path, body)
            answer = link.getresponse()
            return answer.status, json.load(answer)
        except (OSError, http.client.HTTPException):
            link.close()
            return 0, {}

    def observations(self, node: int, names: list[str]) -> bytes:
        """Return the body for a post of these, with new stamps if the network takes those."""
        if not self.stampers:
            return json.dumps({"observations": [{"fingerprint": name} for name in names]}).encode()
        stamper = self.stampers[node]
        assert stamper.stdin and stamper.stdout
        stamper.stdin.write(" ".join(names).encode() + b"\n")
        stamper.stdin.flush()
        return stamper.stdout.readline()
