"""The promises. Each check yields once for each case: None if it was kept, or else what broke."""

import base64
import bisect
import hashlib
import itertools
import math
from typing import Iterator

from history import SETTLE_S, History, current, grouped
from network import EPOCH_S

CHECKS = {}


def promise(check):
    CHECKS[check.__name__] = check
    return check


def unless(kept, complaint):
    return None if kept else complaint


def name(item):
    return f"{item[0]}:{item[1][:12]}"


def widely_listed(h, item, since, count):
    for step in range(4 * EPOCH_S + 1):
        at = since + step / 2
        reachable = h.all - h.out(at, at)
        listing = sum(h.list_of(n, at).get(item, (0,))[0] >= count for n in reachable)
        if listing >= 0.95 * len(reachable):
            return True
    return False


@promise
def listed(h):
    """An item with enough holders is listed by 95% of the reachable nodes within two epochs."""
    for item, at, holders in h.duties:
        yield unless(widely_listed(h, item, at, 1), f"{name(item)} had {holders} holders {h.when(at)}")


@promise
def count(h):
    """By then its count is at least three quarters of them."""
    for item, at, holders in h.duties:
        yield unless(widely_listed(h, item, at, 0.75 * holders), f"{name(item)} had {holders} holders {h.when(at)}")


@promise
def not_listed(h):
    """No node ever shows a count under the threshold, or over the number of holders."""
    for (item, number, epoch), firsts in h.shown.items():
        holders = len(h.may_hold(item, h.late.get((item, number, epoch), epoch), min(firsts.values())))
        yield unless(h.record.threshold <= number <= holders, f"{name(item)}: {number} in epoch {epoch}, of {holders}")


@promise
def expires(h):
    """An entry is gone once the node's epoch is more than three past it."""
    for a in filter(current, h.answers["list"]):
        oldest = min((epoch for _, epoch in a.entries.values()), default=math.inf)
        yield unless(a.body["epoch"] <= oldest + 3, f"node {a.node} showed an entry of epoch {oldest} {h.when(a.got)}")


@promise
def late(h: History) -> Iterator[str | None]:
    """An entry lives from a later epoch only if that has come, its own had closed, and most nodes have not shown its count."""
    for (item, number, epoch), firsts in h.shown.items():
        held = h.late.get((item, number, epoch))
        repeated = (i == item and n >= number and e >= held and 2 * sum(at < h.end_of(epoch - 2) for at in times.values()) > len(h.all)
                    for (i, n, e), times in h.shown.items())
        yield unless(held is None or held + 2 < epoch <= h.epoch(min(firsts.values())) and not any(repeated),
                     f"{name(item)}: {number} in epoch {held}, to live from {epoch}")


def lacking(h, node, debts):
    """Judge a node's lists and lookups. A debt is (from, until, item, count, epoch counted in)."""
    by_expiry, by_item = grouped(debts, lambda d: d[4] + 3), grouped(debts, lambda d: d[2])
    for a in filter(current, h.lists[node] + [a for a in h.answers["lookup"] if a.node == node]):
        epoch = a.body["epoch"]
        if a.kind == "list":
            shows, owed = a.entries, itertools.chain(*(by_expiry[epoch + ahead] for ahead in range(5)))
        else:
            shows, owed = {a.item: (a.body.get("count", 0),)}, [d for d in by_item[a.item] if epoch <= d[4] + 3]
        missing = [name(item) for since, until, item, number, _ in owed
                   if since <= a.asked and a.got <= until and shows.get(item, (0,))[0] < number]
        yield missing and f"node {node}'s {a.kind} {h.when(a.asked)} lacks {len(missing)}: {missing[:3]}"


@promise
def kept(h):
    """A node that is not stale has all that it ever showed, unless that expired or its disk was lost."""
    for node in h.all:
        losses = [loss.at for loss in h.record.disk_losses if loss.node == node] + [math.inf]
        yield from lacking(h, node, [(firsts[node], min(at for at in losses if at > firsts[node]), *entry)
                                     for entry, firsts in h.shown.items() if node in firsts])


@promise
def complete(h):
    """It also has all that most nodes showed 10 s ago, whatever befell it, and all that any showed by a heal."""
    heals = [o.ended for o in h.record.outages if o.kind == "cut" and not h.out(o.ended + 1, o.ended + SETTLE_S)]
    debts = []
    for entry, firsts in h.shown.items():
        times = sorted(firsts.values())
        known = times[len(h.all) // 2:][:1] + [at for at in heals if at > times[0]]
        if known:
            debts.append((min(known) + SETTLE_S, math.inf, *entry))
    for node in h.all:
        yield from lacking(h, node, debts)


@promise
def undenied(h: History) -> Iterator[str | None]:
    """Once any node has shown an entry, none denies it until it expires."""
    entries = grouped(h.shown, lambda entry: entry[0])
    for a in (a for a in h.answers["lookup"] if a.code == 200):
        if any(min(h.shown[entry].values()) <= a.asked and a.body["epoch"] <= entry[2] + 3 for entry in entries[a.item]):
            yield unless(a.body["status"] != "not_popular", f"node {a.node} denied {name(a.item)} {h.when(a.asked)}")


def merkle_root(leaf, index, leaves, path):
    """RFC 6962, section 2.1.1."""
    if leaves == 1:
        return hashlib.sha256(b"\0" + leaf).digest()
    split = 1 << (leaves - 1).bit_length() - 1
    if index < split:
        return hashlib.sha256(b"\1" + merkle_root(leaf, index, split, path[:-1]) + path[-1]).digest()
    return hashlib.sha256(b"\1" + path[-1] + merkle_root(leaf, index - split, leaves - split, path[:-1])).digest()


@promise
def receipts(h):
    """A saved report is under a root for which a majority of a real committee gave receipts."""
    for a in h.answers["report"]:
        if a.body.get("state") != "saved":
            continue
        proof, holder = a.body["inclusion"], a.node.to_bytes(4)
        item = bytes([{"stamp": 1, "claim": 2}[a.item[0]]]) + bytes.fromhex(a.item[1])
        report = b"tallyfold/v1/report\0" + holder + bytes([len(item)]) + item + base64.b64decode(a.body["evidence"])
        leaf = holder + bytes.fromhex("".join(proof["digests"]))
        root = merkle_root(leaf, proof["index"], proof["leaves"], [bytes.fromhex(step) for step in proof["path"]])
        included = hashlib.sha256(report).hexdigest() in proof["digests"] and root.hex() == proof["root"]
        committee = {n for n in h.all if h.record.committees[n] == a.body["committee_index"]}
        majority = len(signers(a) & committee) > len(committee) / 2
        yield unless(included and majority, f"node {a.node}'s receipt for {name(a.item)}")


def signers(receipt):
    return {r["member"] for r in receipt.body["receipts"]}


@promise
def durable(h):
    """A node has each report that it accepted, and one that it called saved stays so, while it has its disk."""
    for a in h.answers["report"]:
        mine = [d for d in h.deliveries[a.item] if d.node == a.node and d.accepted and d.got <= a.asked]
        mine = [d for d in mine if d.last <= a.about <= d.first + 1 and a.node not in h.lost_disks(d.asked, a.got)]
        if not mine or a.code not in (200, 404) or h.epoch(a.got + 2) > a.about + 3:
            continue
        receipt = h.receipts[a.item].get(a.node)
        saved = any(d.state == "saved" for d in mine) or (receipt and mine[0].got <= receipt.got <= a.asked)
        state = a.body.get("state")
        yield unless(state == "saved" or (state == "pending" and not saved),
                     f"node {a.node}'s report of {name(a.item)} is {state} {h.when(a.asked)}")


@promise
def saves(h):
    """A report is saved once its holder has been in reach for 15 s, with no more than 38% out."""
    for a in filter(current, h.answers["report"]):
        since = a.asked - 1.5 * EPOCH_S
        accepted = min(d.got for d in h.deliveries[a.item] if d.node == a.node and d.accepted)
        in_time = accepted <= since and a.asked <= h.end_of(a.about + 2)
        if in_time and a.node not in h.out(since, a.got) and not h.crippled(since, a.got):
            yield unless(a.body["state"] == "saved", f"node {a.node}'s {name(a.item)} is pending {h.when(a.asked)}")


def owed_receipts(h, tally):
    """The receipts, shown before this tally was asked for, of reports that count in its epoch."""
    if h.epoch(tally.got + 2) > tally.about + 3:
        return []
    return [r for r in h.receipts[tally.item].values()
            if r.got <= tally.asked and 0 <= tally.about - r.body["report_epoch"] <= 1]


@promise
def survives(h):
    """A saved report is among a tally's holders, if one signer has its disk and has been in reach for 10 s."""
    for a in filter(current, h.answers["tally"]):
        if a.node in h.out(a.asked, a.got) or h.crippled(a.asked - SETTLE_S, a.got):
            continue
        for r in owed_receipts(h, a):
            if signers(r) - h.out(a.asked - SETTLE_S, a.got) - h.lost_disks(r.asked - 30, a.got):
                yield unless(r.node in a.body["holders"],
                             f"node {a.node}'s tally of {name(a.item)} {h.when(a.asked)} lacks {r.node}")


def unaware(h, member, receipt, tally):
    """Was the report saved without this member, in a cut or pause that it had not yet had its 5 s to notice?"""
    fresh = [o for o in h.record.outages if o.began <= receipt.got and tally.asked < o.done + 5]
    paused = any(o.kind == "pause" and member in o.nodes for o in fresh)
    parted = any(o.kind == "cut" and (member in o.nodes) != (receipt.node in o.nodes) for o in fresh)
    return (paused or parted) and member not in signers(receipt)


@promise
def signed(h):
    """No member signs a count below the reports that its committee has saved, whatever its disk has lost."""
    for a in h.answers["tally"]:
        owed = [r for r in owed_receipts(h, a) if r.body["committee"] == a.body.get("committee")]
        if not owed:
            continue
        where = f"for {name(a.item)} {h.when(a.asked)}"
        if a.body["count"] is not None:
            yield unless(a.body["count"] >= len(owed), f"a majority counted {a.body['count']} of {len(owed)} {where}")
        for t in a.body["tallies"]:
            saved = sum(not unaware(h, t["member"], r, a) for r in owed)
            yield unless(t["count"] >= saved, f"member {t['member']} signed {t['count']} of {saved} {where}")


@promise
def once(h):
    """A tally has each holder once at most, in the two epochs of its report and in no other."""
    for a in h.answers["tally"]:
        if a.code == 200:
            holders, possible = a.body["holders"], h.may_hold(a.item, a.about, a.got)
            members = [t["member"] for t in a.body["tallies"]]
            highest = max([a.body["count"] or 0] + [t["count"] for t in a.body["tallies"]])
            distinct = len(set(holders)) == len(holders) and len(set(members)) == len(members)
            yield unless(distinct and set(holders) <= possible and highest <= len(possible),
                         f"{name(a.item)} in epoch {a.about}: {holders} and a count of {highest}, of {possible}")


@promise
def epoch(h):
    """Every answer has an epoch, which never goes back at a node, nor ahead of the clock."""
    for node, answers in grouped((a for a in h.record.answers if a.code), lambda a: a.node).items():
        answers.sort(key=lambda a: a.got)
        highest = [0, *itertools.accumulate((a.body.get("epoch", 0) for a in answers), max)]
        for a in answers:
            least = max(1, highest[bisect.bisect_left(answers, a.asked, key=lambda a: a.got)])
            given = a.body.get("epoch", -1)
            in_order = least <= given <= h.epoch(a.got) or (given == 0 and a.code != 200)
            yield unless(in_order and "stale" in a.body, f"node {node} gave {given} after {least} {h.when(a.asked)}")


def cut_off(h, answer):
    """Had the node surely been without most of its neighbours for 5 s?"""
    lost = set()
    for o in h.record.outages:
        if o.kind != "full" and o.done + 5 <= answer.asked and answer.got <= o.undoing:
            lost |= h.all - o.nodes if answer.node in o.nodes else o.nodes
    neighbours = h.record.neighbours[answer.node]
    return len(lost & neighbours) > len(neighbours) / 2


@promise
def stale(h):
    """A node that is cut off says so, and gives no verdict."""
    for a in h.answers["list"] + h.answers["lookup"]:
        if a.code and cut_off(h, a):
            yield unless(not current(a) and a.body.get("status", "stale") == "stale", f"node {a.node} {h.when(a.asked)}")


@promise
def headed(h):
    """A denial names a firm head that is under 9 s old, and has the votes of four sevenths."""
    for a in (a for a in h.answers["lookup"] if a.body.get("status") == "not_popular"):
        head = a.body.get("head", {})
        true = head.get("kind") == "firm" and a.asked - 9 <= head["time_ms"] / 1000 <= a.got and 7 * head["votes"] >= 4 * len(h.all)
        yield unless(true, f"node {a.node} denied {name(a.item)} {h.when(a.asked)} on {head}")


@promise
def available(h):
    """A node is stale or silent for 5 s a minute at most, from when it is first asked, apart from outages and the 10 s after them."""
    seconds = range(int(h.record.start) + 10, int(h.record.end))
    excused = {s: h.all if h.crippled(s - SETTLE_S - 1, s) else h.out(s - SETTLE_S - 1, s) for s in seconds}
    for node in h.all:
        first_asked = min(a.asked for a in h.lists[node])
        lapses = [s for s in seconds if s >= first_asked and node not in excused[s] and h.view(node, s) is None]
        for start in seconds[::10]:
            minute = [round(s - h.record.start) for s in lapses if start <= s < start + 60]
            yield unless(len(minute) <= 5, f"node {node} was stale at {minute} s")


@promise
def takes_mail(h):
    """Ordinary mail is never refused, whatever the network's state, unless the node's own disk is full."""
    for a in h.answers["observe"]:
        excuses = {o.kind for o in h.record.outages if a.node in o.nodes and o.began <= a.got and a.asked - 3 <= o.ended}
        no_epoch = a.code == 503 and a.body["epoch"] == 0
        excused = (a.code == 0 and "kill" in excuses) or (a.code == 507 and "full" in excuses)
        yield unless(a.code == 200 or no_epoch or excused, f"node {a.node} answered {a.code} {a.body} {h.when(a.asked)}")


def judged_at_once(key):
    return lambda h: (unless(e.kept, f"{e.what} {h.when(e.at)}") for e in h.record.expectations if e.promise == key)


AT_ONCE = ["feed", "offline", "full_disk", "rate", "bad_input", "alive"]
CHECKS.update({key: judged_at_once(key) for key in AT_ONCE})
