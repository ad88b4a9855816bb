"""Questions about the record. Where a time is in doubt, the node has the benefit of the doubt."""

import bisect
import collections
from functools import cached_property

from network import EPOCH_S

SETTLE_S = 10  # what the documents allow a peer after a fault


def grouped(rows, key):
    groups = collections.defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


def current(answer):
    return answer.code == 200 and not answer.body["stale"]


class History:
    def __init__(self, record):
        self.record, self.all = record, set(range(record.size))
        self.answers = grouped(sorted(record.answers, key=lambda a: a.got), lambda a: a.kind)
        self.lists = grouped(self.answers["list"], lambda a: a.node)
        self.deliveries = grouped(record.deliveries, lambda d: d.item)

    def epoch(self, at):
        return int((at - self.record.start) // EPOCH_S) + 1

    def end_of(self, epoch):
        return self.record.start + epoch * EPOCH_S

    def when(self, at):
        return f"at {at - self.record.start:.1f} s"

    def out(self, since, until):
        """The nodes that may have been down, paused, cut off or out of disk at some time in this span."""
        return set().union(*(o.nodes for o in self.record.outages if o.began <= until and since <= o.ended))

    def crippled(self, since, until):
        """Were over 38% of the nodes out at once? Then nothing need be listed, and anyone may be stale."""
        instants = [since] + [o.began for o in self.record.outages if since < o.began <= until]
        return any(len(self.out(at, at)) > 0.38 * len(self.all) for at in instants)

    def lost_disks(self, since, until):
        return {loss.node for loss in self.record.disk_losses if since <= loss.at <= until}

    def view(self, node, at):
        """The list that a node last gave by this time; None if it was stale or has been silent."""
        place = bisect.bisect(self.lists[node], at, key=lambda a: a.got)
        answer = self.lists[node][max(place - 1, 0)]
        return answer.entries if current(answer) and at - 2 < answer.got <= at else None

    def list_of(self, node, at):
        return self.view(node, at) or {}

    def may_hold(self, item, epoch, until):
        """Every node that was sent the item, with a date that counts in this epoch."""
        return {d.node for d in self.deliveries[item] if d.asked <= until and d.first <= epoch <= d.last + 1}

    @cached_property
    def shown(self):
        """For each item, count and epoch from which it lives: when each node first showed it."""
        shown = collections.defaultdict(dict)
        for node, answers in self.lists.items():
            before = {}
            for answer in answers:
                for item, entry in answer.entries.items() - before.items():
                    shown[item, *entry].setdefault(node, answer.got)
                before = answer.entries
        for answer in self.answers["lookup"]:
            if answer.body.get("status") == "popular":
                firsts = shown[answer.item, answer.body["count"], answer.body["counted_in"] + answer.body.get("late_by", 0)]
                firsts[answer.node] = min(answer.got, firsts.get(answer.node, answer.got))
        return shown

    @cached_property
    def late(self) -> dict[tuple[tuple[str, str], int, int], int]:
        """For each of those that says it is late, the epoch in which its reports counted together."""
        given = [((i["scheme"], i["fingerprint"]), i) for a in self.answers["list"] for i in a.late]
        given += [(a.item, a.body) for a in self.answers["lookup"] if a.body.get("status") == "popular" and a.body.get("late_by")]
        return {(item, i["count"], i["counted_in"] + i["late_by"]): i["counted_in"] for item, i in given}

    @cached_property
    def receipts(self):
        """For each item, the first answer in which each holder showed its receipts."""
        receipts = collections.defaultdict(dict)
        for answer in self.answers["report"]:
            if answer.body.get("state") == "saved":
                receipts[answer.item].setdefault(answer.node, answer)
        return receipts

    @cached_property
    def duties(self):
        """Each (item, time, holders) from which an item had two epochs to be listed."""
        duties = []
        recoveries = {o.ended for o in self.record.outages}
        for item, rows in self.deliveries.items():
            rows = [d for d in rows if d.accepted]
            if len({d.node for d in rows}) < self.record.threshold:
                continue
            # One duty for each second in which mail came, and one for each recovery while it was held.
            times = {max(d.got for d in group) for group in grouped(rows, lambda d: int(d.got)).values()}
            times |= {at for at in recoveries if min(times) < at < max(times) + EPOCH_S}
            for at in sorted(times):
                deadline = at + 2 * EPOCH_S
                if deadline > self.record.end or self.crippled(at, deadline):
                    continue
                held = [d for d in rows if d.got <= at <= self.end_of(d.first)
                        or (d.got <= at <= d.asked + EPOCH_S and at not in recoveries)]
                holders = {d.node for d in held if d.node not in self.lost_disks(d.asked, deadline)}
                holders -= self.out(at + 0.001, at + EPOCH_S) | self.out(deadline, deadline)
                if len(holders) >= self.record.threshold:
                    duties.append((item, at, len(holders)))
        return duties
