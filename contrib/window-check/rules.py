"""The promises, as rules on a record. Their numbers are those of docs/promises.md."""

import collections
from typing import Iterable

from network import Json
from record import Answer, Campaign, Copy, Record

LIVE_EPOCHS, CUT_NOTICED_S, SPREAD_S = 3, 5, 30

IN_TIME = "1: saved mail is listed in two epochs"
LISTED_AT_LAST = "1: confirmed mail is listed in the end"
LISTED_AGAIN = "1: a further copy lists it whole"
NOT_HIGH = "1: a count is not too high"
NOT_LOW = "1: a count is not too low"
RARE = "2: a rare item is not listed"
ONCE = "3: a holder counts once"
SAVED = "3: a tally has what was saved"
TALLIED_AT_LAST = "3: confirmed mail is tallied in the end"
EPOCHS = "4: epochs never go back, or ahead"
CUT_OFF = "4: a node that is cut off says so"
UNDENIED = "5: what was shown is not denied"
REMEMBERED = "5: what was shown is remembered"
CURRENT = "4: all answers are current in the end"
CHECKS_COUNTED = "7: a confirmed check is tallied"
ALIVE = "no process exits by itself"


class Verdict:
    def __init__(self, record: Record) -> None:
        self.r = record
        self.checked, self.shares = collections.Counter[str](), collections.Counter[str]()
        self.broken = collections.defaultdict[str, list[str]](list)
        # When each entry of a campaign was first shown, by the epoch that it was counted in.
        self.shown = collections.defaultdict[str, dict[int, float]](dict)
        for a in record.lookups:
            for f, result in self.results(a):
                if result["status"] in ("popular", "reported"):
                    entries, epoch = self.shown[f], result["counted_in"] + result.get("late_by", 0)
                    entries[epoch] = min(a.back, entries.get(epoch, a.back))
        self.epochs()
        for a in filter(self.is_ours, record.lookups):
            self.lookups(a)
        for a in filter(self.is_ours, record.tallies):
            self.tally(a)
        for f, count in record.again.items():
            stayed = {n: copy for n, copy in record.campaigns[f].copies.items() if n not in record.left}
            owed = self.owed(Campaign(f, stayed))
            if owed >= record.need:
                self.check(LISTED_AGAIN, 4 * count >= 3 * owed, None, f, f"count {count}")
        for f, tallied in record.checks.items():
            self.check(CHECKS_COUNTED, tallied == 1, None, f, f"count {tallied}")
        self.check(ALIVE, not record.died, None, "", str(record.died))

    def is_ours(self, a: Answer) -> bool:
        """What an earlier release has shown binds the program, but its denials and tallies are not judged."""
        return self.r.upgraded.get(a.node, 0) < a.back

    def epoch(self, at: float) -> float:
        return (at - self.r.start) / self.r.epoch_s + 1

    def results(self, a: Answer) -> Iterable[tuple[str, Json]]:
        return zip(a.about, a.page.get("results", []))

    def check(self, rule: str, kept: bool, a: Answer | None, f: str, got: object) -> None:
        self.checked[rule] += 1
        if not kept:
            copies = self.r.campaigns[f].copies if f in self.r.campaigns else {}
            story = " ".join(f"{n}:e{c.epoch}" + (f"/saved@{self.epoch(c.saved):.1f}" if c.saved else "") + "/forfeit" * c.forfeit for n, c in copies.items())
            where = f"node {a.node} in epoch {self.epoch(a.sent):.2f}" if a else "at the end"
            self.broken[rule].append(f"{where}: {f} [{story}]: {got}")

    def together(self, copies: Iterable[Copy]) -> int:
        """Return the most copies that count together."""
        epochs = [c.epoch for c in copies]
        return len(epochs) if self.r.windowed else max((sum(e - 1 <= other <= e for other in epochs) for e in epochs), default=0)

    def owed(self, c: Campaign) -> int:
        return self.together(copy for copy in c.copies.values() if copy.confirmed and not copy.forfeit)

    def epochs(self) -> None:
        last = dict[int, int]()
        for a in self.r.lookups:
            if a.code == 200:
                self.check(EPOCHS, last.get(a.node, 0) <= a.page["epoch"] <= self.epoch(a.back) + 1, a, "", a.page["epoch"])
                last[a.node] = a.page["epoch"]

    def lookups(self, a: Answer) -> None:
        deadline = a.sent - 2 * self.r.epoch_s
        excused = any(began < a.sent and deadline < ended for began, ended in self.r.outages)
        if any(n == a.node and began + CUT_NOTICED_S < a.sent and a.back < ended for n, began, ended in self.r.isolated):
            self.check(CUT_OFF, a.code != 200 or a.page["stale"], a, "", a.code)
        kind = "final lookups" if a.final else "lookups"
        self.shares[kind] += len(a.about)
        verdicts = [f for f, result in self.results(a) if result["status"] != "stale"]
        self.shares[f"{kind} with no verdict"] += len(a.about) - len(verdicts)
        if a.final:
            self.check(CURRENT, len(verdicts) == len(a.about), a, "", f"{len(a.about) - len(verdicts)} lookups have no verdict")
        else:
            self.shares["lookups of new mail"] += 1
            self.shares["lookups of new mail with no verdict"] += a.about[0] not in verdicts
        for f, result in self.results(a):
            c, status, count = self.r.campaigns.get(f, Campaign(f, {})), result["status"], result.get("count", 0)
            possible = sum(copy.offered is not None and copy.offered < a.back for copy in c.copies.values())
            if possible < self.r.need:
                self.check(RARE, status in ("not_popular", "stale") and "remembered" not in result, a, f, result)
                continue
            if status == "stale":
                continue
            denied = status == "not_popular"
            unknown = denied and "remembered" not in result and not result.get("memory_unread")
            if not denied:
                self.check(NOT_HIGH, self.r.need <= count <= possible, a, f, result)
            if any(at < a.sent and self.epoch(a.back + 2) < epoch + LIVE_EPOCHS + 1 for epoch, at in self.shown[f].items()):
                self.check(UNDENIED, not denied, a, f, result)
            if any(at < a.sent - SPREAD_S for at in self.shown[f].values()):
                self.check(REMEMBERED, not unknown, a, f, result)
            due = self.owed(c) if a.final else self.together(copy for copy in c.copies.values() if copy.saved and copy.saved < deadline)
            if due < self.r.need:
                continue
            self.shares["due lookups"] += 1
            if excused and not a.final:
                self.shares["due lookups excused by an outage"] += 1
                continue
            self.check(LISTED_AT_LAST if a.final else IN_TIME, not unknown, a, f, result)
            if not denied:
                self.check(NOT_LOW, 4 * count >= 3 * due, a, f, result)

    def tally(self, a: Answer) -> None:
        kind = "final tallies" if a.final else "tallies"
        self.shares[kind] += 1
        if a.final:
            self.check(CURRENT, a.code == 200 and not a.page["stale"], a, a.about[0], f"the tally is stale, with code {a.code}")
        if a.code != 200 or a.page["stale"]:
            self.shares[f"{kind} with no verdict"] += 1
            return
        f, holders, epoch = a.about[0], [self.r.node_of.get(h, -1) for h in a.page["holders"]], a.page["tally_epoch"]
        copies = self.r.campaigns[f].copies
        held = {n: c for n, c in copies.items() if c.epoch <= epoch and (self.r.windowed or c.epoch >= epoch - 1)}
        self.check(ONCE, len(set(holders)) == len(holders) == a.page["count"] and all(n in copies and copies[n].offered for n in holders), a, f, holders)
        if saved := {n for n, c in held.items() if c.saved and c.saved < a.sent}:
            self.check(SAVED, saved <= set(holders), a, f, holders)
        if a.final:
            self.check(TALLIED_AT_LAST, {n for n, c in held.items() if c.confirmed and not c.forfeit} <= set(holders), a, f, holders)

    def summary(self) -> str:
        lines = [f"  {rule}: {self.checked[rule]} checked, {len(self.broken[rule])} broken" + "".join(f"\n      {case}" for case in self.broken[rule][:4])
                 for rule in sorted(self.checked)]
        copies = [copy for c in self.r.campaigns.values() for copy in c.copies.values() if copy.confirmed]
        shares = [(f"{kind} with no verdict", self.shares[f"{kind} with no verdict"], self.shares[kind])
                  for kind in ("lookups", "lookups of new mail", "tallies", "final lookups", "final tallies")]
        shares += [("due lookups excused by an outage", self.shares["due lookups excused by an outage"], self.shares["due lookups"]),
                   ("posts refused or unanswered", sum(code != 200 for code in self.r.posts), len(self.r.posts)),
                   ("confirmed copies not owed after a lost disk", sum(c.forfeit for c in copies), len(copies)),
                   ("confirmed copies never seen saved", sum(not c.saved for c in copies), len(copies))]
        return "\n".join(lines + [f"  {name}: {100 * part / max(whole, 1):.1f}% of {whole}" for name, part, whole in shares])
