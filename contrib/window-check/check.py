#!/usr/bin/env python3
"""Fail real Tallyfold nodes that have the settings of `tallyfold init`, and judge what their clients were told."""

import argparse
import os
import pathlib
import pickle
import random
import shutil
import sys
import tempfile
import threading
import traceback

sys.dont_write_bytecode = True

import bursts, restarts, versions  # These add their scenes.
from clients import Clients
from network import Network
from plants import missed
from rules import Verdict
from scenes import SCENES, Stage

UNSHARE = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
BROKEN, UNCLEAR = 1, 2


def crash(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(UNCLEAR)


def judge(folder: pathlib.Path) -> int:
    record = pickle.loads((folder / "record").read_bytes())
    verdict = Verdict(record)
    print(verdict.summary())
    if rules := missed(record):
        print("planted lies were missed by:", *rules, sep="\n  ")
        return UNCLEAR
    return BROKEN * any(verdict.broken.values())


def play(options: argparse.Namespace, folder: pathlib.Path) -> int:
    threading.excepthook, dice = crash, random.Random(options.seed)
    net = Network(folder, (options.release or options.program).resolve(), disk_mb=400)
    net.shell("ip link set lo up")
    try:
        net.found(options.nodes, ["--epoch", options.epoch, "--schemes", "claim", *options.init.split()])
        stage = Stage(net, Clients(net, dice), dice, options.program.resolve())
        stage.wait(2)
        for name in options.scenes:
            SCENES[name](stage)
        (folder / "record").write_bytes(pickle.dumps(stage.mail.finish()))
    except Exception:
        print("Could not tell:", traceback.format_exc(), *net.died, *(f"node {n}: {net.call(n, '/v1/ready')}" for n in net.up()), sep="\n")
        return UNCLEAR
    return judge(folder)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="*", help=f"played in turn on one network: {', '.join(SCENES)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--epoch", default="10s")
    parser.add_argument("--init", default="", help="further options for `tallyfold init`")
    parser.add_argument("--program", type=pathlib.Path, default="bin/tallyfold")
    parser.add_argument("--release", type=pathlib.Path, help="an earlier release's program, which founds the network for an upgrade")
    parser.add_argument("--judge", type=pathlib.Path, metavar="FOLDER", help="judge a kept run again")
    parser.add_argument("--inside", type=pathlib.Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.scenes) - set(SCENES):
        parser.error(f"there is no scene {unknown.pop()}")
    if options.judge:
        return judge(options.judge)
    if options.inside:
        return play(options, options.inside)
    folder = pathlib.Path(tempfile.mkdtemp(prefix="window-check-"))
    code = os.spawnvp(os.P_WAIT, UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv, "--inside", str(folder)])
    if code:
        print(f"exit {code}; the run is kept in {folder}")
    else:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    sys.exit(main())
