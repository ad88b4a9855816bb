#!/usr/bin/env python3
"""Offer real Tallyfold nodes more campaigns than they can carry, and judge what becomes of those that they confirm."""

import argparse
import collections
import concurrent.futures
import json
import math
import os
import pathlib
import queue
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from typing import Callable

sys.dont_write_bytecode = True

from ledger import EPOCH_S, HOLDERS, Json, Ledger, per_second
from nodes import NODES, Nodes

POST, SURGE_S, SETTLE_S = 200, 6 * EPOCH_S, 12 * EPOCH_S
UNSHARE = "unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()


class Run:
    def __init__(self, nodes: Nodes, window_s: float, seed: int, verbose: bool) -> None:
        self.nodes, self.ledger, self.dice, self.verbose = nodes, Ledger(window_s), random.Random(seed), verbose
        self.queues: list[collections.deque[str]] = [collections.deque() for _ in range(NODES)]
        self.began, self.sending, self.refusals = time.monotonic(), True, 0
        for n in range(NODES):
            threading.Thread(target=self.relay, args=(n,), daemon=True).start()
        for work in self.follow, self.ask:
            threading.Thread(target=work, daemon=True).start()

    def now(self) -> float:
        return time.monotonic() - self.began

    def say(self, text: str) -> None:
        if self.verbose:
            print(f"{self.now():5.0f} s  {text}", file=sys.stderr)

    def relay(self, node: int) -> None:
        """Post a node's mail in order. Wait as a 429 asks, and then try the same again."""
        waiting, batch = self.queues[node], list[str]()
        while self.sending:
            batch += [waiting.popleft() for _ in range(min(len(waiting), POST - len(batch)))]
            sent = self.now()
            code, page = self.nodes.call(node, "/v1/observations", self.nodes.observations(node, batch)) if batch else (200, {"results": []})
            if code != 200:
                self.refusals += 1
                time.sleep(1)
                continue
            self.ledger.confirm([name for name, result in zip(batch, page["results"]) if "error" not in result], sent, self.now())
            batch = []
            time.sleep(0.5 * (len(waiting) < POST))

    def follow(self) -> None:
        cursor = ""
        while True:
            _, page = self.nodes.call(0, "/v1/changes?cursor=" + cursor)
            entries, cursor, after = page.get("items") or [], page.get("cursor", cursor), "" if page.get("reset") else None
            while after is not None:
                code, page = self.nodes.call(0, "/v1/popular?after=" + after)
                entries, cursor, after = entries + (page.get("items") or []), cursor if code == 200 else "", page.get("next") or None
            self.ledger.see_listed(entries, self.now())
            time.sleep(len(entries) < 1000)

    def ask(self) -> None:
        """Ask one node after another about some of what has just fallen due."""
        while True:
            time.sleep(0.5)
            if not (due := self.ledger.due(self.now())):
                continue
            due, node = self.dice.sample(due, min(len(due), 50)), self.dice.randrange(NODES)
            _, page = self.nodes.call(node, "/v1/lookups", json.dumps({"fingerprints": [c.name for c, _ in due]}).encode())
            for (c, holders), result in zip(due, page.get("results", ())):
                if self.ledger.judge(holders, page, result) in ("low", "denied"):
                    self.say(f"WRONG: node {node} gives {result.get('count')} for {holders}, confirmed at {[round(at) for _, at in c.posts]}; the feed has had {c.listed}")

    def survey(self) -> None:
        while self.verbose:
            time.sleep(5)
            all_ = [s for n in range(NODES) if "pace" in (s := self.nodes.call(n, "/v1/status")[1])]
            queues = sum((collections.Counter({q["name"]: q["waiting"] for q in s["queues"]}) for s in all_), collections.Counter[str]())
            self.say(f"stale {sum(s['stale'] for s in all_):2}, pace {statistics.median(s['pace'] for s in all_):4.0f}, confirmed {len(self.ledger.confirmed_at)}, "
                     f"held back {sum(s['held_back'] for s in all_)}, not yet counted {len(self.ledger.unsettled())}, {dict(queues.most_common(4))}")

    def offer(self, rate: Callable[[float], float], until: Callable[[], bool]) -> None:
        """The rate is in deliveries a second, to all nodes together."""
        owed, last = 0.0, self.now()
        while not until():
            time.sleep(0.1)
            now = self.now()
            owed, last = owed + rate(now) * (now - last) / HOLDERS, now
            for _ in range(int(owed)):
                name, owed = self.dice.randbytes(16).hex(), owed - 1
                for waiting in self.dice.sample(self.queues, HOLDERS):
                    waiting.append(name)
        self.sending = False

    def ramp(self) -> Json:
        """Find what the network can carry: raise the mail until it is refused, and take the most that it has counted in two epochs."""
        self.offer(lambda at: 400 * math.pow(2, at / (4 * EPOCH_S)), lambda: self.refusals > 0)
        return {"capacity": max(per_second(self.ledger.counted_at, at, at + 2 * EPOCH_S) for at in range(int(self.now())))}

    def surge(self, rate: float) -> Json:
        threading.Thread(target=self.survey, daemon=True).start()
        self.offer(lambda _: rate, lambda: self.now() > SURGE_S)
        while self.now() < SURGE_S + SETTLE_S and (self.now() < SURGE_S + EPOCH_S or self.ledger.duties or self.ledger.unsettled()):
            time.sleep(1)
        campaigns = list(self.ledger.campaigns.values())
        return {"accepted": per_second(self.ledger.confirmed_at, 0, SURGE_S), "refusals": self.refusals, "popular": sum(c.owed > 0 for c in campaigns),
                "unsettled": len(self.ledger.unsettled()), "too high": sum(c.listed > HOLDERS for c in campaigns), **self.ledger.answers}


def crash(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(3)


def play(options: argparse.Namespace) -> None:
    """Do one run, in namespaces that end with it."""
    folder, rate, cores = pathlib.Path(options.play[0]), float(options.play[1]), sorted(os.sched_getaffinity(0))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.sched_setaffinity(0, cores[1:])
    os.environ["TALLYFOLD_MEMO_DIR"], threading.excepthook = str(folder), crash
    nodes = Nodes(options.bin, folder / "net", options.settings, cores[0])
    run = Run(nodes, math.inf if options.settings == "init" else EPOCH_S, options.seed, options.verbose)
    print(json.dumps(run.surge(rate) if rate else run.ramp()), flush=True)
    os._exit(0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--settings", choices=["init", "lab"], help="only those of `tallyfold init`, or of `tallylab up`")
    parser.add_argument("--times", type=float, nargs="+", default=[2, 5, 20], help="how many times its capacity a network is offered")
    parser.add_argument("--capacity", type=float, help="in deliveries a second, if it is known")
    parser.add_argument("--bin", type=pathlib.Path, default="bin", help="where `make build` put the programs")
    parser.add_argument("--verbose", action="store_true")
    parser.add_argument("--play", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.play:
        play(options)
    cores, pairs = sorted(os.sched_getaffinity(0)), queue.Queue[str]()
    for first, second in zip(cores[::2], cores[1::2]):
        pairs.put(f"{first},{second}")
    if pairs.empty():
        parser.error("this takes two cores")

    def run(settings: str, rate: float) -> collections.Counter[str]:
        pair = pairs.get()
        try:
            with tempfile.TemporaryDirectory(prefix="overload-check-") as folder:
                command = UNSHARE + ["taskset", "-c", pair, sys.executable, *sys.argv, f"--settings={settings}", "--play", folder, str(rate)]
                return collections.Counter(json.loads(subprocess.check_output(command, timeout=600)))
        finally:
            pairs.put(pair)

    def holds(settings: str, capacity: float, times: float) -> bool:
        r = run(settings, capacity * times)
        kept = r["right"] > 0 and r["accepted"] >= 0.8 * capacity and not any(r[fault] for fault in ("unsettled", "too high", "low", "denied"))
        print(f"{settings}, {times:g} times {capacity:g} a second: {'kept' if kept else 'BROKEN'}: {dict(r)}", flush=True)
        return kept

    def check(settings: str) -> bool:
        capacity = options.capacity or run(settings, 0)["capacity"]
        return all(list(pool.map(lambda times: holds(settings, capacity, times), options.times)))

    with concurrent.futures.ThreadPoolExecutor(2 + 2 * len(options.times)) as pool:
        return int(not all(list(pool.map(check, [options.settings] if options.settings else ["init", "lab"]))))


if __name__ == "__main__":
    sys.exit(main())
