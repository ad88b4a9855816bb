"""The honest members' clients. They send mail until it is taken, keep asking about it, and record every call."""

import concurrent.futures
import queue
import random
import threading
import time
from typing import Callable

from members import Members, wait_until

OWN_MAIL_PER_S, CAMPAIGNS_PER_S, WATCHED = 14, 2, 100


class Relays:
    def __init__(self, net: Members, dice: random.Random) -> None:
        self.net, self.dice = net, dice
        self.items: list[str] = []
        self.touched: dict[str, float] = {}
        self.inboxes: dict[int, queue.Queue[str]] = {}
        self.sending, self.ended = True, threading.Event()
        self.threads: list[threading.Thread] = []
        for n in net.honest:
            self.serve(n)
        self.every(max(1 / CAMPAIGNS_PER_S, net.epoch_s / 60), self.campaign)
        for _ in range(6):
            self.every(0.4, lambda: self.tally(self.dice.choice(self.items[-self.dice.choice([10, 60, 0]):])) if self.items else None)

    def every(self, seconds: float, work: Callable[[], object]) -> None:
        def loop() -> None:
            while not self.ended.wait(seconds * random.uniform(0.8, 1.2)):
                work()
        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def serve(self, n: int) -> None:
        self.inboxes[n] = queue.Queue()
        untaken: list[str] = []
        unsaved: dict[str, int] = {}
        self.every(0.5, lambda: self.post(n, untaken, unsaved))
        self.every(0.7, lambda: self.note_receipts(n, unsaved))
        self.every(1, lambda: self.look_up(n, self.watched()))

    def campaign(self) -> None:
        """Liars claim half of the rare items, and bury half of the others. Most of those have no holder to spare, and some trickle in."""
        if not self.sending:
            return
        item, relays = self.dice.randbytes(20).hex(), list(self.inboxes)
        holders = self.dice.sample(relays, self.dice.choice([1, 3, 4, 4, 4, 5, self.dice.randint(5, len(relays))]))
        if self.dice.random() < 0.5:
            self.net.attack("bury" if len(holders) >= 4 else "frame", item=item)
        self.items.append(item)
        span_s = self.dice.choice([0, 0, 5, 60])
        for n in holders:
            self.net.note("mail", node=n, item=item)
            threading.Timer(self.dice.uniform(0, span_s), self.inboxes[n].put, [item]).start()

    def post(self, n: int, untaken: list[str], unsaved: dict[str, int]) -> None:
        while not self.inboxes[n].empty():
            untaken.append(self.inboxes[n].get())
        own = [random.randbytes(20).hex() for _ in range(OWN_MAIL_PER_S // 2 * self.sending)]
        if not untaken + own:
            return
        answer = self.net.ask(n, "/v1/observations", {"observations": [{"fingerprint": f} for f in untaken + own]})
        results = answer["page"].pop("results", []) if answer["code"] == 200 else []
        taken = {item: r.get("report_epoch", answer["page"]["epoch"]) for item, r in zip(untaken, results) if "error" not in r}
        self.net.note("post", **answer, offered=list(untaken), taken=list(taken))
        for item, epoch in taken.items():
            untaken.remove(item)
            unsaved[item], self.touched[item] = epoch, time.time()
            self.inboxes[n].task_done()

    def note_receipts(self, n: int, unsaved: dict[str, int]) -> None:
        for item, epoch in list(unsaved.items()):
            answer = self.net.ask(n, f"/v1/reports/{item}?epoch={epoch}")
            if answer["page"].get("state") == "saved":
                self.net.note("saved", node=n, item=item, signers=[receipt["member"] for receipt in answer["page"]["receipts"]])
            if answer["page"].get("state") == "saved" or answer["code"] in (400, 404):
                del unsaved[item]

    def watched(self) -> list[str]:
        """Items that may have a live entry, and one that nobody has."""
        live = [item for item, at in list(self.touched.items()) if at > time.time() - 6 * self.net.epoch_s]
        return ["00" * 20] + random.sample(live, min(len(live), WATCHED))

    def look_up(self, n: int, items: list[str], last: bool = False) -> None:
        answer = self.net.ask(n, "/v1/lookups", {"fingerprints": items})
        kept = "status", "count", "counted_in", "remembered", "memory_unread"
        results = {item: {key: r[key] for key in kept if key in r} for item, r in zip(items, answer["page"].pop("results", []))}
        self.net.note("lookup", **answer, results=results, last=last)

    def tally(self, item: str, last: bool = False) -> None:
        answer = self.net.ask(random.choice(list(self.inboxes)), f"/v1/items/{item}/tally")
        answer["signers"] = [tally["member"] for tally in answer["page"].get("tallies") or []]
        answer["page"] = {key: answer["page"].get(key) for key in ("epoch", "stale", "count", "holders", "committee", "error")}
        self.net.note("tally", **answer, item=item, last=last)

    def finish(self) -> None:
        """Give the last mail its two epochs. Then ask every node about every item, and for each one's tally."""
        self.sending = False
        time.sleep(61)
        wait_until("all mail is taken", lambda: not any(inbox.unfinished_tasks for inbox in self.inboxes.values()), 120)
        time.sleep(2 * self.net.epoch_s + 5)
        self.ended.set()
        for thread in self.threads:
            thread.join()
        for n in self.inboxes:
            self.look_up(n, self.items, last=True)
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda item: self.tally(item, last=True), self.items))
