"""Each check can fail: one lie is planted in a copy of the run's own record, and the check must notice."""

import os

from history import SETTLE_S, History, current
from promises import AT_ONCE, CHECKS, cut_off, owed_receipts


def caught(name, history, broken):
    """Plant the lie in a child process, whose copy of the record is thrown away."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        PLANTS[name](history)
        os._exit(0 if sum(map(bool, CHECKS[name](History(history.record)))) > broken else 1)
    finally:
        os._exit(1)


def calm(h, kind):
    """Current answers, the latest first, from after the last fault."""
    return (a for a in reversed(h.answers[kind]) if current(a) and not h.out(a.asked - 11, a.got))


def at_a_tenth(h, change):
    item, _, holders = max(h.duties, key=lambda duty: duty[2])
    for a in h.answers["list"]:
        if a.node % 10 == 0 and item in a.entries:
            a.entries[item] = change(holders), a.entries[item][1]


def list_a_rare_item(h):
    item, [d, *_] = next((item, rows) for item, rows in h.deliveries.items() if len(rows) == h.record.threshold - 1)
    next(calm(h, "list")).entries[item] = h.record.threshold, d.first


def forget_an_entry(h):
    """One that is owed: most nodes had shown it in time, and it is not about to expire."""
    for a in calm(h, "list"):
        for item, entry in a.entries.items():
            known = sum(at < a.asked - SETTLE_S for at in h.shown[item, *entry].values()) > len(h.all) // 2
            if known and entry[1] + 3 > a.body["epoch"] and a.node not in h.lost_disks(0, a.got):
                del a.entries[item]
                return


def deny_a_shown_item(h: History) -> None:
    flags = [a for a in calm(h, "lookup") if a.body["status"] == "popular"]
    a = next(a for a in flags if min(h.shown[a.item, a.body["count"], a.body["counted_in"] + a.body.get("late_by", 0)].values()) < a.asked)
    a.body["status"] = "not_popular"


def keep_an_old_entry(h):
    a = next(calm(h, "list"))
    a.entries["stamp", "00"] = 9, a.body["epoch"] - 4


def replay_a_listing(h: History) -> None:
    item, count, epoch = min((entry for entry, firsts in h.shown.items() if len(firsts) == len(h.all)), key=lambda entry: entry[2])
    a = next(calm(h, "lookup"))
    a.item = item
    a.body.update(status="popular", count=count, counted_in=epoch, late_by=a.body["epoch"] - epoch)


def saved_report(h):
    """A look at a report that had long been saved, by a node that was left alone."""
    for a in filter(current, h.answers["report"]):
        first, since = h.receipts[a.item].get(a.node), a.asked - 30
        alone = a.node not in h.out(since, a.got) and not h.crippled(since, a.got)
        if alone and first and first.got < a.asked - 15 and a.asked <= h.end_of(a.about + 2):
            return a


def owed_tally(h):
    return next(a for a in calm(h, "tally") if owed_receipts(h, a) and a.body["tallies"]).body


def drop_a_signer(h):
    body = saved_report(h).body
    del body["receipts"][len(body["committee"]) // 2:]


def go_back(h):
    a = next(a for a in calm(h, "list") if a.asked > h.end_of(a.body["epoch"] - 1) + 5)
    a.body["epoch"] -= 1


def go_stale(h):
    for a in h.lists[0]:
        a.body["stale"] = a.body.get("stale") or h.record.end - 8 < a.got


def spoil(key):
    return lambda h: setattr(next(e for e in h.record.expectations if e.promise == key and e.kept), "kept", False)


PLANTS = {
    "listed": lambda h: at_a_tenth(h, lambda holders: 0),
    "count": lambda h: at_a_tenth(h, lambda holders: int(0.7 * holders)),
    "not_listed": list_a_rare_item,
    "expires": keep_an_old_entry,
    "late": replay_a_listing,
    "kept": forget_an_entry,
    "complete": forget_an_entry,
    "undenied": deny_a_shown_item,
    "receipts": drop_a_signer,
    "durable": lambda h: saved_report(h).body.update(state="pending"),
    "saves": lambda h: saved_report(h).body.update(state="pending"),
    "survives": lambda h: owed_tally(h).update(holders=[]),
    "signed": lambda h: owed_tally(h)["tallies"][0].update(count=0),
    "once": lambda h: owed_tally(h)["tallies"][0].update(count=3),
    "epoch": go_back,
    "stale": lambda h: next(a for a in h.answers["list"] if a.code == 200 and cut_off(h, a)).body.update(stale=False),
    "headed": lambda h: next(a for a in calm(h, "lookup") if a.body["status"] == "not_popular").body["head"].update(kind="bare"),
    "available": go_stale,
    "takes_mail": lambda h: setattr(next(calm(h, "observe")), "code", 429),
} | {key: spoil(key) for key in AT_ONCE}
