"""Follows a run in steps of a few seconds: who had the machine's cores, and how a sample of the honest nodes fared."""

import json
import os
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

STEP_S = 8
SAMPLE = 40
HEADING = "t: cores of honest liars lab idle stolen | tempo, % stale, % refusing, round trip ms, updates/s, kB/s"


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def children(lab: int) -> list[int]:
    return sorted(int(pid) for task in Path(f"/proc/{lab}/task").iterdir() for pid in (task / "children").read_text().split())


def command_of(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def status_of(command: list[str]) -> dict[str, Any]:
    api = tomllib.loads(Path(command[command.index("--dir") + 1], "node.toml").read_text())["api"]
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{api}/v1/status", timeout=3) as answer:
        status: dict[str, Any] = json.load(answer)
    return status


class Timeline(threading.Thread):
    """Rows has a line for each step, until the lab or one of its nodes ends."""

    def __init__(self, lab: int, begins: float) -> None:
        super().__init__(daemon=True)
        self.begins, self.rows = begins, [HEADING]
        commands = {pid: command_of(pid) for pid in children(lab)}
        self.roles = {pid: "liars" if {"liar", "liars"} & set(c) else "honest" for pid, c in commands.items()} | {lab: "lab"}
        self.sample = [c for pid, c in commands.items() if self.roles[pid] == "honest"][:SAMPLE]

    def totals(self) -> tuple[dict[str, float], list[dict[str, Any]]]:
        sums: dict[str, float] = {"time": time.monotonic()}
        for pid, role in self.roles.items():
            sums[role] = sums.get(role, 0) + cpu_seconds(pid)
        machine = [int(n) / os.sysconf("SC_CLK_TCK") for n in Path("/proc/stat").read_text().split()[1:9]]
        with ThreadPoolExecutor(SAMPLE) as pool:
            statuses = list(pool.map(status_of, self.sample))
        counters: Counter[str] = sum((Counter(s["counters"]) for s in statuses), Counter())
        received = sum(n for name, n in counters.items() if name.startswith("received_bytes_"))
        return sums | {"idle": machine[3] + machine[4], "stolen": machine[7], "updates": counters["updates"] / len(statuses), "kB": received / 1000 / len(statuses)}, statuses

    def run(self) -> None:
        before: dict[str, float] = {}
        for t in range(-STEP_S, 3600, STEP_S):
            time.sleep(max(0, self.begins + t - time.monotonic()))
            try:
                after, statuses = self.totals()
            except OSError:
                continue  # The next row covers this step too.
            if before:
                r = {name: (after[name] - n) / (after["time"] - before["time"]) for name, n in before.items()}
                cores = " ".join(f"{r.get(name, 0):.1f}" for name in ("honest", "liars", "lab", "idle", "stolen"))
                shares = " ".join(f"{100 * sum(bool(s.get(name)) for s in statuses) // len(statuses)}" for name in ("stale", "refusing"))
                tempo, round_trip = (median(s.get(name, 0) for s in statuses) for name in ("tempo", "round_trip_ms"))
                self.rows.append(f"{t}: {cores}|{tempo:.1f} {shares} {round_trip:.0f} {r['updates']:.1f} {r['kB']:.0f}")
            before = after
