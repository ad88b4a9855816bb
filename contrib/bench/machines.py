#!/usr/bin/env python3
"""Plays one of the large runs of docs/scale.md across machines, and judges it.

    contrib/bench/machines.py plan failures
    contrib/bench/machines.py share failures --hosts A,B,... --index K --dir DATA --out OUT     # on each machine
    contrib/bench/machines.py judge failures --hosts A,B,... --out ALL                         # on any one

Machine K is in site K mod 3. `plan` says when which machines must lose power. Give each `share` again once it is back,
and it takes its part up. A share that has ended serves its histories until it is stopped, and `judge` fetches them.
`rehearse.py` does all this on one machine.
"""

import argparse
import functools
import http.server
import json
import re
import shutil
import subprocess
import sys
import tarfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import gauges

TALLYLAB = Path(__file__).resolve().parents[2] / "bin" / "tallylab"
SITES = 3
PORT = 9997
ARCHIVE = "histories.tar"
# The lab says this when it knows how soon the trace begins.
READY = r"ready, (-?[\d.]+) s"


@dataclass(frozen=True)
class Outage:
    """A machine's loss of power, in seconds of the trace."""

    machine: int
    at_s: int
    back_s: int
    wiped: bool = False


@dataclass(frozen=True)
class Run:
    trace: str
    outages: tuple[Outage, ...] = ()


INIT = "--scheme claim --window 1h --trust default --fakes 33"
RUNS = {
    "calm": Run(f"siege --nodes 1000 --epochs 3 {INIT}"),
    "failures": Run(f"sites --nodes 1000 {INIT}", (Outage(1, 25, 55), Outage(2, 65, 95), Outage(4, 65, 95, wiped=True))),
    "stamps": Run("siege --nodes 1000 --epochs 3 --fakes 33"),
    "large": Run("siege --nodes 3600 --epochs 3 --fakes 33"),
    "large-outage": Run("siege --nodes 3600 --epochs 3 --fakes 33", tuple(Outage(machine, 25, 55) for machine in range(1, 6))),
    "large-claims": Run(f"siege --nodes 3000 --epochs 3 {INIT}"),
}


def trace_command(options: argparse.Namespace) -> list[str]:
    return [str(TALLYLAB), "trace", *RUNS[options.run].trace.split(), *options.trace]


def plan(options: argparse.Namespace) -> int:
    for outage in RUNS[options.run].outages:
        print(json.dumps(vars(outage)))
    return 0


def share(options: argparse.Namespace) -> int:
    hosts = options.hosts.split(",")
    if len(hosts) % SITES:
        sys.exit(f"{len(hosts)} machines do not make {SITES} equal sites; add or leave out some")
    resumes = (options.out / f"history-{options.index}").exists()
    if resumes and any(o.wiped and o.machine == options.index for o in RUNS[options.run].outages):
        shutil.rmtree(options.dir, ignore_errors=True)
    trace = options.out / "trace"
    if not resumes:  # It takes 20 s to make, which would lengthen each outage.
        options.out.mkdir(parents=True, exist_ok=True)
        with trace.open("w") as lines:
            subprocess.run([*trace_command(options), "--share", f"{options.index}/{len(hosts)}"], stdout=lines, check=True)
    play = [TALLYLAB, "run", trace, "--hosts", options.hosts, "--host-index", str(options.index), "--dir", options.dir, "--out", options.out]
    with subprocess.Popen([*play, "--timed", *["--resume"] * resumes], stderr=subprocess.PIPE, text=True) as lab:
        assert lab.stderr
        for line in lab.stderr:
            print(line, end="", flush=True)
            if ready := re.search(READY, line):
                notes = options.out / f"gauges-{options.index}"
                threading.Thread(target=gauges.record, args=(lab.pid, options.index, float(ready[1]), notes), daemon=True).start()
    code = lab.returncode
    served = options.out / "served"
    served.mkdir(parents=True, exist_ok=True)
    with tarfile.open(served / ARCHIVE, "w") as archive:
        for record in [*options.out.glob("history-*"), *options.out.glob("gauges-*")]:
            archive.add(record, record.name)
    print(f"the lab's exit code was {code}; serving the histories", flush=True)
    files = functools.partial(http.server.SimpleHTTPRequestHandler, directory=served)
    http.server.HTTPServer((hosts[options.index], PORT), files).serve_forever()
    return code


def fetch(host: str, folder: Path, deadline: float) -> None:
    """Leaves out a machine that has not ended by the deadline. The checker counts it as lost."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        try:
            with direct.open(f"http://{host}:{PORT}/{ARCHIVE}", timeout=60) as answer, tarfile.open(fileobj=answer, mode="r|") as archive:
                for member in archive:
                    if history := archive.extractfile(member):
                        (folder / Path(member.name).name).write_bytes(history.read())
            return
        except (OSError, tarfile.TarError) as error:
            if time.monotonic() > deadline:
                print(f"{host} gave no history: {error}", file=sys.stderr)
                return
            time.sleep(1)


def judge(options: argparse.Namespace) -> int:
    options.out.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(functools.partial(fetch, folder=options.out, deadline=time.monotonic() + options.wait), options.hosts.split(",")))
    print("the machines are no longer needed", flush=True)
    histories = sorted(options.out.glob("history-*"))
    with subprocess.Popen(trace_command(options), stdout=subprocess.PIPE) as trace:
        code = subprocess.run([TALLYLAB, "check", *histories, "--trace", "-"], stdin=trace.stdout).returncode
    gauges.describe(sorted(options.out.glob("gauges-*")))
    sys.stdout.flush()
    subprocess.run([TALLYLAB, "time", *histories])
    return code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)
    for step in (plan, share, judge):
        sub = steps.add_parser(step.__name__)
        sub.set_defaults(step=step)
        sub.add_argument("run", choices=RUNS)
        if step is not plan:
            sub.add_argument("--hosts", required=True, help="the machines' IPv4 addresses, with commas between")
            sub.add_argument("--out", type=Path, required=True, help="a folder for histories, which a loss of power must spare")
            sub.add_argument("--trace", type=str.split, default=[], help="further flags for `tallylab trace`, as in --trace='--nodes 36'")
        if step is share:
            sub.add_argument("--index", type=int, required=True, help="this machine's place among the hosts, from 0")
            sub.add_argument("--dir", type=Path, required=True, help="a folder for the nodes")
        if step is judge:
            sub.add_argument("--wait", type=float, default=500, help="for how many seconds a machine may still be playing")
    options = parser.parse_args()
    code: int = options.step(options)
    return code


if __name__ == "__main__":
    sys.exit(main())
