#!/usr/bin/env python3
"""Fail real Tallyfold nodes that have the settings of `tallyfold init`, while a third of them lie, and judge what their clients were told."""

import argparse
import gc
import json
import os
import pathlib
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback

sys.dont_write_bytecode = True

from acts import ACTS, Acts
from judge import RULES, Record, shares
from members import Members
from plants import planted
from relays import Relays

BROKEN, UNCLEAR = 1, 2
FAKES_PER_S = 33


def give_up(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(UNCLEAR)


def play(options: argparse.Namespace, folder: pathlib.Path) -> None:
    programs, first_programs = options.bin.resolve(), (options.release or options.bin).resolve()
    threading.excepthook, dice = give_up, random.Random(options.seed)
    os.chdir(folder)
    os.environ["TALLYFOLD_MEMO_DIR"] = tempfile.mkdtemp(dir=folder)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    net = Members(first_programs, options.nodes, sorted(dice.sample(range(options.nodes), options.nodes // 3)), options.epoch)
    net.attack("flood", count=FAKES_PER_S * options.epoch)
    relays = Relays(net, random.Random(dice.random()))
    time.sleep(35)
    acts = Acts(net, relays, dice, programs)
    try:
        for name in options.acts:
            getattr(acts, name)()
        relays.finish()
        net.stop(list(net.processes))
    finally:
        with open("record.jsonl", "w") as file:
            file.writelines(json.dumps(event) + "\n" for event in list(net.record))


def judge(folder: pathlib.Path) -> int:
    with open(folder / "record.jsonl") as file:
        record, status = Record([json.loads(line) for line in file]), 0
    print(f"{shares(record)}\n{'rule':22}{'kept':>9}{'excused':>9}{'broken':>8}  planted fault")
    for rule in RULES:
        cases = list(rule(record))
        broken = [case for case in cases if isinstance(case, str)]
        with planted(rule.__name__, record):
            caught = sum(isinstance(case, str) for case in rule(record)) > len(broken)
        print(f"{rule.__name__:22}{cases.count(True):9}{cases.count(None):9}{len(broken):8}  {'caught' if caught else 'NOT CAUGHT'}")
        for case in broken[::len(broken) // 5 + 1]:
            print("    " + case[:240])
        status = BROKEN if broken else status or UNCLEAR * (not caught)
    return status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("acts", nargs="*", help=f"played in turn: {', '.join(ACTS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=48)
    parser.add_argument("--epoch", type=int, default=10, metavar="SECONDS")
    parser.add_argument("--bin", type=pathlib.Path, default="bin", help="where `make build` put the programs")
    parser.add_argument("--release", type=pathlib.Path, help="the programs of an earlier release, which run the network until the act `upgrade`")
    parser.add_argument("--judge", type=pathlib.Path, metavar="FOLDER", help="judge a kept run again")
    parser.add_argument("--inside", type=pathlib.Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.acts) - set(ACTS):
        parser.error(f"there is no act {unknown.pop()}")
    gc.disable()  # Collecting a large record would pause every client.
    if options.judge:
        return judge(options.judge)
    if options.inside:
        play(options, options.inside)
        return 0
    folder = pathlib.Path(tempfile.mkdtemp(prefix="liar-check-"))
    unshare = "unshare --map-root-user --net --pid --fork --kill-child".split()
    status = UNCLEAR if subprocess.run([*unshare, sys.executable, *sys.argv, "--inside", folder]).returncode else judge(folder)
    if status:
        print(f"The record and the nodes' logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return status


if __name__ == "__main__":
    sys.exit(main())
