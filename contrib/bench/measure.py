#!/usr/bin/env python3
"""Plays a workload on real processes, and says in a few lines what each role cost while the mail flowed.

    make build && contrib/bench/measure.py --profile ordinary:packages -- siege --nodes 200 --epochs 2

All after `--` is for `tallylab trace`. Roles are measured in the trace's last epoch, since a jury sits for one.
A profile needs `perf`, and the right to watch the whole machine.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

import stacks
from timeline import Timeline, command_of, cpu_seconds, status_of

OWN_BIN = Path(__file__).resolve().parents[2] / "bin"
ROLES = ("ordinary", "juror", "liar", "lab")
# MARGIN_S keeps the measurement inside its epoch.
MARGIN_S = 1.0
PROFILE_S = 8


@dataclass
class Reading:
    """One process's counters at one time."""

    role: str
    at: float
    cpu_s: float
    counters: dict[str, int]
    status: dict[str, Any]
    peers: int = 1


def parent(process: Path) -> int:
    try:
        return int((process / "stat").read_text().rpartition(")")[2].split()[1])
    except OSError:
        return 0


def read_node(pid: int) -> Reading | None:
    """Returns None for a node that is down, or has no answer."""
    try:
        command = command_of(pid)
        if "liars" in command:
            return Reading("liar", time.monotonic(), cpu_seconds(pid), {}, {}, sum(map(str.isdigit, command)))
        status = status_of(command)
        status["counters"]["shelved"] = sum(queue["bytes"] for queue in status["queues"] if queue["name"] == "shelves")
        return Reading("liar" if "liar" in command else "ordinary", time.monotonic(), cpu_seconds(pid), status["counters"], status)
    except (OSError, ValueError, KeyError):
        return None


def read_all(lab: int) -> dict[int, Reading]:
    nodes = [int(folder.name) for folder in Path("/proc").glob("[0-9]*") if parent(folder) == lab]
    readings = {lab: Reading("lab", time.monotonic(), cpu_seconds(lab), {}, {})}
    with ThreadPoolExecutor(32) as pool:
        readings.update((pid, r) for pid, r in zip(nodes, pool.map(read_node, nodes)) if r)
    return readings


def rates(before: dict[int, Reading], after: dict[int, Reading], *roles: str) -> tuple[int, dict[str, float]]:
    """Returns how many peers have some roles, and the mean of each of their counters, a second."""
    pids = [pid for pid, r in after.items() if r.role in roles and pid in before]
    peers = sum(after[pid].peers for pid in pids)
    means: dict[str, float] = {}
    for pid in pids:
        first, last = before[pid], after[pid]
        rises = {name: n - first.counters.get(name, 0) for name, n in last.counters.items()}
        for name, rise in (rises | {"cpu": last.cpu_s - first.cpu_s}).items():
            means[name] = means.get(name, 0) + rise / (last.at - first.at) / peers
    return peers, means


def describe_roles(before: dict[int, Reading], after: dict[int, Reading]) -> str:
    parts = []
    for role in ROLES:
        count, r = rates(before, after, role)
        if count:
            frames = f" {r.get('link_received_frames', 0):.0f}/{r['link_sent_frames']:.0f}f" if "link_sent_frames" in r else ""
            parts.append(f"{count} {role} {100 * r['cpu']:.2f}%{frames}")
    busiest = max((r.cpu_s - before[pid].cpu_s) / (r.at - before[pid].at) for pid, r in after.items() if r.status and pid in before)
    return "; ".join(parts + [f"busiest {100 * busiest:.0f}%"])


def describe_strain(readings: dict[int, Reading]) -> str:
    statuses = [r.status for r in readings.values() if r.role != "liar" and r.status]
    medians = [f"{name} {median(s.get(name, 0) for s in statuses):g}" for name in ("tempo", "pace", "round_trip_ms", "update_lag_ms")]
    stale = Counter(s["why"][:30] for s in statuses if "why" in s)
    return ", ".join(medians + [f"{n} {why}" for why, n in stale.most_common(2)])


def describe_kinds(before: dict[int, Reading], after: dict[int, Reading]) -> str:
    _, r = rates(before, after, "ordinary", "juror")
    prefix = "received_bytes_"
    kinds = sorted(((rate, name.removeprefix(prefix)) for name, rate in r.items() if name.startswith(prefix)), reverse=True)
    events = f"{r.get('updates', 0):.1f} updates, {r.get('syncs', 0):.1f} syncs, {r.get('shelved', 0) / 1000:.0f} kB shelved"
    return f"an honest peer, a second: {events}; kB: " + " ".join(f"{name} {rate / 1000:.1f}" for rate, name in kinds if rate >= 500)


def describe_summary(s: dict[str, Any]) -> str:
    broken = {promise: n for promise, n in s["violations"].items() if n}
    cost = s.get("loaded", s)
    scored = "score {p50} {p99} {max} s; ".format(**s["score_s"]) if "score_s" in s else ""
    return (
        f"flag {s['flag_s']['p50']} {s['flag_s']['p99']} {s['flag_s']['max']} s; {scored}saved {s['saved_s']['p50']} {s['saved_s']['p99']} s, share {s['saved_share']}; "
        f"violations {broken or 'none'} ({s['checked']['listed']} listed, {s['checked']['saved']} saved checked); stale {s['stale_share']}; junk {s['junk_listed']}; "
        f"{'loaded' if 'loaded' in s else 'whole run'} {cost['cpu_percent']['mean']}% {cost['rx_kb_s']['mean']} kB/s; {s['rss_mib']['mean']} MiB"
    )


def name_jurors(before: dict[int, Reading], after: dict[int, Reading]) -> None:
    """A status calls the idle stand-by jurors too. Those at work are sent a good part of the proposals."""
    name = "received_bytes_proposal"
    heard = {pid: r.counters.get(name, 0) - before[pid].counters.get(name, 0) for pid, r in after.items() if pid in before}
    most = max(heard.values())
    for pid, proposals in heard.items():
        if 8 * proposals > most and after[pid].role == "ordinary":
            after[pid].role = "juror"


def watch(lab: int, begins: float, ends: float, samples: Path | None) -> tuple[dict[int, Reading], dict[int, Reading]]:
    time.sleep(max(0, begins + MARGIN_S - time.monotonic()))
    began = time.monotonic()
    before = read_all(lab)
    reading_takes = time.monotonic() - began
    if samples:
        stacks.record(samples, PROFILE_S)
    time.sleep(max(0, ends - MARGIN_S - reading_takes - time.monotonic()))
    after = read_all(lab)
    name_jurors(before, after)
    return before, after


def play(options: argparse.Namespace, folder: Path) -> int:
    tallylab, trace, samples = options.bin / "tallylab", folder / "trace", folder / "perf.data"
    with trace.open("w") as lines:
        subprocess.run([OWN_BIN / "tallylab", "trace", *options.trace], stdout=lines, check=True)
    with trace.open() as lines:
        header = json.loads(lines.readline())
    before: dict[int, Reading] = {}
    after: dict[int, Reading] = {}
    said, timeline = [], None
    command = [tallylab, "run", trace, "--dir", folder / "nodes", "--out", folder / "out", *["--timed"] * options.timed]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
        assert lab.stdout
        if os.geteuid() == 0:
            os.nice(-20)  # Or a full machine would stretch the readings over several epochs.
        for line in lab.stdout:
            said.append(line.strip())
            if ready := re.search(r"ready, ([\d.]+) s before", line):
                ends = time.monotonic() + float(ready[1]) + header["epochs"] * header["epoch"]
                if options.timeline:
                    timeline = Timeline(lab.pid, ends - header["epochs"] * header["epoch"])
                    timeline.start()
                before, after = watch(lab.pid, ends - header["epoch"], ends, samples if options.profile else None)
                if options.costs_only:
                    lab.send_signal(signal.SIGINT)
            if options.no_audit and line.endswith("auditing\n"):
                lab.send_signal(signal.SIGINT)
    if options.verbose:
        print("\n".join(said))
    summaries = [line for line in said if line.startswith('{"nodes"')]
    print(" ".join(options.trace) + ":", describe_summary(json.loads(summaries[-1])) if summaries else "\n".join(said[-8:]))
    for line in said:
        if re.search("^machines|^dropped|fell up to|died", line):
            print(re.sub("the busiest.*in all: ", "", line)[:200])
    if len(before) > 1 and len(after) > 1:
        print(describe_roles(before, after))
        print(f"as the epoch began: {describe_strain(before)}; as it ended: {describe_strain(after)}")
    if timeline:
        print("\n".join(timeline.rows))
    if options.timed:
        print(subprocess.run([tallylab, "time", folder / "out" / "history"], stdout=subprocess.PIPE, text=True).stdout)
    if options.kinds and after:
        print(describe_kinds(before, after))
    if after and options.profile:
        profile = stacks.Profile(samples, PROFILE_S, {pid: r.role for pid, r in after.items()})
        profile.processes["liar"] = rates(before, after, "liar")[0]
        for wanted in options.profile:
            print(profile.describe(*wanted.split(":")))
    return 0 if (options.no_audit or options.costs_only) and summaries else lab.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=OWN_BIN, help="the folder with another commit's programs, which then play this one's trace")
    parser.add_argument("--no-audit", action="store_true", help="stop before the audit; promise 3 is then unchecked, and the exit code judges nothing")
    parser.add_argument("--costs-only", action="store_true", help="stop when the mail ends; the times then leave the slowest items out")
    parser.add_argument("--timeline", action="store_true", help="show who had the cores, and how the nodes fared, every few seconds")
    parser.add_argument("--kinds", action="store_true", help="show the bytes that honest peers receive, by kind of message")
    parser.add_argument("--timed", action="store_true", help="show where the time went, as `tallylab time` does")
    parser.add_argument("--verbose", action="store_true", help="show all that the lab prints")
    parser.add_argument("--profile", action="append", default=[], metavar="ROLE:VIEW[:ROWS]", help=f"a role of {ROLES}, and a view of {tuple(stacks.VIEWS)}")
    parser.add_argument("trace", nargs="+")
    options = parser.parse_args()
    for wanted in options.profile:
        if not re.fullmatch(rf"({'|'.join(ROLES)}):({'|'.join(stacks.VIEWS)})(:\d+)?", wanted):
            parser.error(f"--profile {wanted}: give a role and a view, as in juror:packages")
    with tempfile.TemporaryDirectory() as folder:
        return play(options, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
