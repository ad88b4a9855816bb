"""What nodes have confirmed of each campaign, and what they have said of it since."""

import collections
import dataclasses
import threading
from typing import Any

EPOCH_S = 10
DEADLINE_S = 2 * EPOCH_S
POPULAR, HOLDERS = 5, 8
Json = dict[str, Any]


@dataclasses.dataclass(slots=True)
class Campaign:
    name: str
    # Each holder's post, from when it was sent until it was confirmed.
    posts: list[tuple[float, float]] = dataclasses.field(default_factory=list)
    owed: int = 0
    listed: int = 0


def enough(count: int, holders: int) -> bool:
    return 4 * count >= 3 * holders


class Ledger:
    def __init__(self, window_s: float) -> None:
        self.window_s, self.lock = window_s, threading.Lock()
        self.campaigns: dict[str, Campaign] = {}
        self.confirmed_at: list[float] = []
        self.counted_at: list[float] = []
        self.duties: collections.deque[tuple[float, Campaign, int]] = collections.deque()
        self.answers: collections.Counter[str] = collections.Counter()

    def confirm(self, names: list[str], sent: float, now: float) -> None:
        with self.lock:
            for name in names:
                c = self.campaigns.setdefault(name, Campaign(name))
                c.posts.append((sent, now))
                self.confirmed_at.append(now)
                if (holders := sum(now - at < self.window_s for at, _ in c.posts)) >= POPULAR:
                    c.owed = max(c.owed, holders)
                    self.duties.append((now + DEADLINE_S, c, holders))

    def see_listed(self, entries: list[Json], now: float) -> None:
        for entry in entries:
            c = self.campaigns.setdefault(entry["fingerprint"], Campaign(entry["fingerprint"]))
            if enough(entry.get("count", 0), HOLDERS) and not enough(c.listed, HOLDERS):
                self.counted_at += [now] * HOLDERS
            c.listed = max(c.listed, entry.get("count", 0))

    def due(self, now: float) -> list[tuple[Campaign, int]]:
        due = []
        while self.duties and self.duties[0][0] < now:
            due.append(self.duties.popleft()[1:])
        return due

    def judge(self, holders: int, page: Json, result: Json) -> str:
        """Take a node's answer about a campaign that so many holders confirmed over two epochs ago."""
        if result.get("count"):
            verdict = "right" if enough(result["count"], holders) else "stale" if page["stale"] else "low"
        else:
            verdict = "stale" if result["status"] == "stale" else "right" if "remembered" in result else "denied"
        self.answers[verdict] += 1
        return verdict

    def unsettled(self) -> list[Campaign]:
        return [c for c in list(self.campaigns.values()) if not enough(c.listed, c.owed)]


def per_second(times: list[float], first: float, last: float) -> int:
    return round(sum(first <= at < last for at in times) / (last - first))
