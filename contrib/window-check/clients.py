"""Relays that send their mail until it is confirmed, and clients that keep asking about it."""

import collections
import concurrent.futures
import heapq
import random
import threading
import time
from typing import Callable

from network import Network, Unclear, until
from record import Answer, Campaign, Copy, Record

# A relay of the brief has 14 messages a second that few others have.
OWN_PER_S, CAMPAIGNS_PER_S, BATCH = 14, 3, 1000


class Clients:
    def __init__(self, net: Network, dice: random.Random) -> None:
        status = net.status(0)
        self.net, self.dice = net, random.Random(dice.random())
        self.record = Record(net.start, net.epoch_s, status["threshold"], status.get("window_seconds", 0) > net.epoch_s)
        self.queues: dict[int, collections.deque[str]] = {}
        self.unsaved: dict[int, collections.deque[str]] = {}
        self.relays: list[int] = []
        self.order: list[str] = []
        self.later: list[tuple[float, int, str]] = []
        self.offering, self.over = True, threading.Event()
        for n in net.nodes:
            self.serve(n)
        self.repeat(1 / CAMPAIGNS_PER_S, self.offer)
        for _ in range(3):
            self.repeat(0.4, self.audit)

    def repeat(self, seconds: float, work: Callable[[], None]) -> None:
        def loop() -> None:
            while not self.over.wait(seconds):
                work()
        threading.Thread(target=loop, daemon=True).start()

    def serve(self, n: int) -> None:
        self.record.node_of[self.net.status(n)["peer"]] = n
        self.queues[n], self.unsaved[n] = collections.deque(), collections.deque()
        self.relays.append(n)
        self.repeat(0.5, lambda: self.post(n))
        self.repeat(1, lambda: self.note_saved(n))
        self.repeat(0.7, lambda: self.ask(n))

    def campaign(self, holders: list[int], span_s: float = 0) -> Campaign:
        c = Campaign(self.dice.randbytes(20).hex(), {})
        self.record.campaigns[c.fingerprint] = c
        for n in holders:
            self.add_copy(c, n, span_s)
        self.order.append(c.fingerprint)
        return c

    def add_copy(self, c: Campaign, n: int, span_s: float) -> None:
        c.copies = c.copies | {n: Copy()}
        heapq.heappush(self.later, (time.time() + self.dice.uniform(0, span_s), n, c.fingerprint))

    def offer(self) -> None:
        """Most campaigns have no holder to spare, so that one lost copy shows. Half of them trickle in."""
        if self.offering:
            need, relays = self.record.need, list(self.relays)
            size = self.dice.choice([need - 1, need, need, need, self.dice.randint(need, len(relays))])
            spans: list[float] = [0, 0, 3, 8] if self.record.windowed else [0, 0.5]
            self.campaign(self.dice.sample(relays, size), self.dice.choice(spans) * self.net.epoch_s)
        while self.later and (self.later[0][0] < time.time() or not self.offering):
            _, n, fingerprint = heapq.heappop(self.later)
            self.queues[n].append(fingerprint)

    def post(self, n: int) -> None:
        batch = list(self.queues[n].copy())[:BATCH]
        own = [self.dice.randbytes(20).hex() for _ in range(OWN_PER_S // 2 * self.offering)]
        if n not in self.net.up() or not batch + own:
            return
        copies = [self.record.campaigns[fingerprint].copies[n] for fingerprint in batch]
        for copy in copies:
            copy.offered = copy.offered or time.time()
        code, page = self.net.call(n, "/v1/observations", {"observations": [{"fingerprint": f} for f in batch + own]})
        self.record.posts.append(code)
        for copy, result in zip(copies, page["results"] if code == 200 else []):
            fingerprint = self.queues[n].popleft()
            if "report_epoch" in result:
                copy.confirmed, copy.epoch = time.time(), result["report_epoch"]
                self.unsaved[n].append(fingerprint)
            elif "error" not in result and "state" in result:
                copy.confirmed, copy.epoch = time.time(), int(self.net.epoch(time.time()))

    def note_saved(self, n: int) -> None:
        for _ in range(min(20, len(self.unsaved[n]))):
            fingerprint = self.unsaved[n].popleft()
            copy = self.record.campaigns[fingerprint].copies[n]
            code, page = self.net.call(n, f"/v1/reports/{fingerprint}?epoch={copy.epoch}")
            if page.get("state") == "saved":
                copy.saved = time.time()
            elif code not in (400, 404):
                self.unsaved[n].append(fingerprint)

    def lose_disk(self, n: int) -> None:
        for c in list(self.record.campaigns.values()):
            if (copy := c.copies.get(n)) and copy.confirmed and not copy.saved:
                copy.forfeit = True

    def some(self) -> list[str]:
        live = int(4 * self.net.epoch_s * CAMPAIGNS_PER_S)
        return [self.dice.choice(part) for part in (self.order[-60:], self.order[-live:], self.order) if part]

    def look_up(self, n: int, about: list[str], final: bool = False) -> Answer:
        sent = time.time()
        code, page = self.net.call(n, "/v1/lookups", {"fingerprints": about})
        self.record.lookups.append(answer := Answer(n, sent, time.time(), code, page, about, final))
        return answer

    def ask(self, n: int) -> None:
        if n in self.net.up():
            self.look_up(n, [self.dice.randbytes(20).hex(), *(f for _ in range(4) for f in self.some())])

    def tally(self, fingerprint: str, final: bool = False) -> bool:
        """Return whether the tally was current."""
        if not (nodes := [n for n in self.net.up() if n in self.relays]):
            return False
        n, sent = self.dice.choice(nodes), time.time()
        last = max(copy.epoch for copy in self.record.campaigns[fingerprint].copies.values())
        if not self.record.windowed and last < self.net.epoch(sent) - 3:
            return True
        code, page = self.net.call(n, f"/v1/items/{fingerprint}/tally" + ("" if self.record.windowed else f"?epoch={last}"))
        page.pop("reports", None)
        self.record.tallies.append(Answer(n, sent, time.time(), code, page, [fingerprint], final))
        return code == 200 and not page["stale"]

    def audit(self) -> None:
        for fingerprint in self.some():
            self.tally(fingerprint)

    def recover(self, seconds: float = 90) -> None:
        """Say how long after now each kind of answer is back."""
        net, began, took = self.net, time.time(), dict[str, str]()
        tests: dict[str, Callable[[], bool]] = {
            "lookups": lambda: all(net.call(n, "/v1/items/" + "0" * 40)[1].get("status") == "not_popular" for n in net.up()),
            "ready": lambda: all(net.call(n, "/v1/ready")[0] == 200 for n in net.up()),
            "tallies": lambda: all(self.tally(f) for _ in range(3) for f in self.some()),
        }
        while len(took) < len(tests) and time.time() < began + seconds:
            took |= {kind: f"{time.time() - began:.0f} s" for kind, test in tests.items() if kind not in took and test()}
            time.sleep(0.5)
        net.say("   back: " + ", ".join(f"{kind} {took.get(kind, f'NOT in {seconds:.0f} s')}" for kind in tests))
        for n in net.up() if "ready" not in took else []:
            if (answer := net.call(n, "/v1/ready"))[0] != 200:
                net.say(f"   node {n}: {answer[0]} {answer[1].get('error')}")

    def finish(self) -> Record:
        """Let the mail settle. Then ask about every campaign, and give each one further copy."""
        self.offering, net = False, self.net
        until("all mail is confirmed", lambda: not self.later and not any(self.queues[n] for n in self.relays), 120)
        time.sleep(2 * net.epoch_s + 5)
        self.over.set()
        time.sleep(1)
        for n in net.up():
            self.look_up(n, self.order, final=True)
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda f: self.tally(f, final=True), self.order))
        if self.record.windowed:
            self.repeat_campaigns()
        for name in list(net.running):
            net.end(name)
        self.record.died = net.died
        return self.record

    def repeat_campaigns(self) -> None:
        further = collections.defaultdict[int, list[str]](list)
        for c in self.record.campaigns.values():
            if holders := [n for n, copy in c.copies.items() if copy.confirmed and not copy.forfeit and n in self.relays]:
                further[self.dice.choice(holders)].append(c.fingerprint)
        for n, batch in further.items():
            until("further copies are taken", lambda: self.net.call(n, "/v1/observations", {"observations": [{"fingerprint": f} for f in batch]})[0] == 200, 60, 1)
        about, end = [f for batch in further.values() for f in batch], time.time() + 3 * self.net.epoch_s
        while time.time() < end:
            time.sleep(2)
            for f, result in zip(about, self.net.call(self.relays[0], "/v1/lookups", {"fingerprints": about})[1].get("results", [])):
                self.record.again[f] = max(self.record.again.get(f, 0), result.get("count", 0))
        if not self.record.again:
            raise Unclear("no answer came after the further copies")
