#!/usr/bin/env python3
"""Fail real Tallyfold nodes under load, and check what clients saw against each promise."""

import argparse
import gc
import os
import pathlib
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from clients import Clients
from faults import FAULTS
from network import EPOCH_S, Network


def play(options, folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    gc.disable()  # Collecting a large record would pause every client.
    shutil.copytree(options.bin, folder / "bin")  # A rebuild must not change the nodes that restart.
    net = Network(folder / "bin", folder / "net", options.nodes, options.seed, options.schemes)
    clients = Clients(net, options.seed, options.schemes)
    dice = random.Random(options.seed)
    names = options.faults.split(",") if options.faults else dice.sample(list(FAULTS), len(FAULTS))
    time.sleep(5)
    for name in names:
        print(f"{time.time() - net.record.start:6.1f} s  {name}", flush=True)
        function, rest_s = FAULTS[name]
        function(net, clients, random.Random(dice.random()))
        time.sleep(rest_s)
    clients.sending = False
    time.sleep(2 * EPOCH_S)
    net.record.end = time.time()
    clients.watching = False
    time.sleep(4)
    net.signal(net.all, signal.SIGKILL)
    time.sleep(3)
    (folder / "record").write_bytes(pickle.dumps(net.record))


def judge(folder, whole):
    """Pass only if nothing broke; and, in a whole run, every check had cases and caught its planted lie."""
    from history import History
    from plants import caught
    from promises import CHECKS
    gc.disable()
    history = History(pickle.loads((folder / "record").read_bytes()))
    passed = True
    print(f"{'promise':12}{'cases':>9}{'broken':>8}  planted lie")
    for name, check in CHECKS.items():
        cases = list(check(history))
        broken = [case for case in cases if case]
        noticed = bool(cases) and caught(name, history, len(broken))
        print(f"{name:12}{len(cases):9}{len(broken):8}  {'caught' if noticed else 'NOT CAUGHT'}")
        for case in broken[:6]:
            print("   ", case[:300])
        passed &= not broken and (noticed or not whole)
    return passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=70)
    parser.add_argument("--schemes", default="stamp,claim")
    parser.add_argument("--faults", help="only these, in this order: " + ", ".join(FAULTS))
    parser.add_argument("--bin", type=pathlib.Path, default=pathlib.Path(__file__).resolve().parents[2] / "bin")
    parser.add_argument("--judge", type=pathlib.Path, metavar="FOLDER", help="judge the record that a failed run left")
    parser.add_argument("--play", type=pathlib.Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.play:
        play(options, options.play)
        os._exit(0)
    folder = options.judge or pathlib.Path(tempfile.mkdtemp(prefix="outside-check-"))
    if not options.judge:
        # Namespaces keep the cuts and mounts from the machine, and end every process with the run.
        unshare = "unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
        subprocess.run(unshare + [sys.executable, "-B", *sys.argv, "--play", folder], check=True)
    if not judge(folder, whole=not options.faults):
        sys.exit(f"FAILED. The record and the nodes' logs are in {folder}")
    if not options.judge:
        shutil.rmtree(folder)
    print("No promise was broken.")


if __name__ == "__main__":
    main()
