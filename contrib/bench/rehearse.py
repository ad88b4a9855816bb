#!/usr/bin/env python3
"""Tries a run of machines.py on this machine, with a network namespace for each of the run's. It needs root.

    make build && contrib/bench/rehearse.py failures --machines 9 --trace='--nodes 36 --rate 5'

Its sites have no delay or loss between them. A loss of power is a cut and a kill, so it drops no unsynced write.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import machines

INSIDE = "TALLYFOLD_REHEARSING"


def shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


class Machine:
    """A namespace on the bridge, which lasts as long as its keeper does."""

    def __init__(self, index: int, folder: Path) -> None:
        self.index, self.address, self.folder = index, f"192.0.2.{index + 1}", folder / str(index)
        self.folder.mkdir()
        self.keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.keeper.stdout
        self.keeper.stdout.readline()
        self.inside = ["nsenter", f"--net=/proc/{self.keeper.pid}/ns/net"]
        self.share: subprocess.Popen[bytes] | None = None
        ip = " ".join([*self.inside, "ip"])
        shell(f"""ip link add name port{index} master lan up type veth peer name eth netns {self.keeper.pid}
            {ip} address add {self.address}/24 dev eth; {ip} link set eth up; {ip} link set lo up""")

    def start(self, flags: list[str]) -> None:
        shell(f"ip link set port{self.index} master lan")
        own = ["--index", str(self.index), "--dir", str(self.folder / "nodes"), "--out", str(self.folder / "out")]
        with (self.folder / "log").open("a") as log:
            self.share = subprocess.Popen([*self.inside, machines.__file__, "share", *flags, *own], stdout=log, stderr=log, start_new_session=True)

    def lose_power(self) -> None:
        shell(f"ip link set port{self.index} nomaster")
        if self.share:
            os.killpg(self.share.pid, signal.SIGKILL)  # No node outlives its lab.
            self.share.wait()
            self.share = None

    def log(self) -> str:
        return (self.folder / "log").read_text()


def await_zero(first: Machine) -> float:
    """Returns when the trace begins."""
    while not (ready := re.search(machines.READY, first.log())):
        if "exit code" in first.log() or first.share and first.share.poll() is not None:
            sys.exit(first.log())
        time.sleep(0.1)
    return time.monotonic() + float(ready[1])


def rehearse(options: argparse.Namespace, folder: Path) -> int:
    shell("ip link set lo up; ip link add name lan up type bridge; ip address add 192.0.2.254/24 dev lan")
    hosts = [Machine(index, folder) for index in range(options.machines)]
    flags = [options.run, "--hosts", ",".join(m.address for m in hosts), f"--trace={options.trace}"]
    outages = machines.RUNS[options.run].outages
    try:
        for machine in hosts:
            machine.start(flags)
        zero = await_zero(hosts[0])
        for at_s, returns, index in sorted([(o.at_s, False, o.machine) for o in outages] + [(o.back_s, True, o.machine) for o in outages]):
            time.sleep(max(0, zero + at_s - time.monotonic()))
            if returns:
                hosts[index].start(flags)
            else:
                hosts[index].lose_power()
        code = subprocess.run([machines.__file__, "judge", *flags, "--out", folder / "all"]).returncode
        for machine in hosts:
            if "exit code was 0" not in machine.log():
                print(f"machine {machine.index} failed:\n{machine.log()}", file=sys.stderr)
                code = 1
        return code
    finally:
        for machine in hosts:
            machine.lose_power()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", choices=machines.RUNS)
    parser.add_argument("--machines", type=int, default=9)
    parser.add_argument("--trace", default="--nodes 36 --rate 5", help="further flags for `tallylab trace`")
    parser.add_argument("--keep", type=Path, help="a new folder in which to leave the nodes, logs and histories")
    options = parser.parse_args()
    if INSIDE not in os.environ:  # Then nothing is left on the machine's own network, however this ends.
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    if options.keep:
        options.keep.mkdir()
        return rehearse(options, options.keep)
    with tempfile.TemporaryDirectory() as folder:
        return rehearse(options, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
