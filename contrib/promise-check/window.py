"""What docs/window.md promises: campaigns whose copies come epochs apart, the rules, their planted lies, and scenes."""

from asyncio import gather, sleep
from contextlib import AbstractAsyncContextManager
from functools import cache
from random import Random
from types import SimpleNamespace as Row

from clients import Clients, spawn
from network import EPOCH_S, Network
from plants import calm, plant
from rules import RULES, SETTLE_S, Cases, History, both, count_up, current, cut_off, repeats, rule
from scenes import admit, medley, scene, third, third_of_each, without
from wall import time

WINDOW_S = 9 * EPOCH_S
PASSED_ON_S = 3 * EPOCH_S
RENEWS_S = SETTLE_S / 2


async def slow_campaigns(net: Network, c: Clients, relays: list[int]) -> None:
    """Every 2 s a campaign begins, whose copies come epochs apart. Most get a fourth holder just within the window, or just beyond it."""
    async def spread(item: str, holders: list[int], gap_s: float) -> None:
        for n in holders:
            if c.sending and n in relays:
                spawn(c.save(n, c.track(item)))
            await sleep(gap_s)

    async def ask(dice: Random) -> None:
        while c.watching:
            await sleep(0.15)
            spawn(c.tally(dice.choice(net.honest), dice.choice(items), max(1, net.epoch(time() - 3) - dice.choice([0, 0, 1, 2]))))

    dice, items = c.dice("slow campaigns"), list[str]()
    spawn(ask(c.dice("slow tallies")))
    while c.sending:
        items.append(c.item(dice))
        five = dice.sample(relays, 5)
        holders, gap = dice.choice([(five, 0.2), (five, 0.31), (five, 0.31), (five, 0.38), (five[:3] * 3, 0.15), (five[:1], 1), (five[:4], 0)])
        c.on_campaign(items[-1], set(holders))
        spawn(spread(items[-1], holders, gap * WINDOW_S))
        await sleep(2)


def lasting(h: History, item: str, epoch: int, at: float) -> list[Row]:
    """The saved reports that count in an epoch, and that an honest signer has had three epochs to pass on. No scene wipes most disks at once."""
    return [r for r in h.saved[item].values() if 0 <= epoch - r.epoch <= h.window > 1 and r.at + PASSED_ON_S <= at and h.keepers(r, r.at, r.at + PASSED_ON_S)]


def owed_holders(h: History, a: Row) -> set[int]:
    return {r.node for r in lasting(h, a.item, a.about, a.asked)} if a.code == 200 and h.epoch(a.got + 2) <= a.about + 3 else set()


def slow_duties(h: History) -> list[tuple[str, float, int]]:
    """Each (item, time, H) at which a new report was saved, and had enough older ones beside it."""
    duties = []
    for item, reports in list(h.saved.items()):
        for new in reports.values():
            deadline = new.at + 2 * EPOCH_S
            recent = {r.node for r in reports.values() if r.at <= new.at and 0 <= new.epoch - r.epoch <= h.window and h.keepers(r, r.at, deadline)}
            holders = len(recent | {r.node for r in lasting(h, item, new.epoch, new.at)})
            due = h.window > 1 and new.node in recent and new.at <= h.end_of(new.epoch) and deadline <= h.record.end and not h.excused(new.at, deadline)
            if due and holders >= h.record.threshold:
                duties.append((item, new.at, holders))
    return duties


@rule
def slow(h: History) -> Cases:
    """window-1. The copy that gives an item enough holders within the window has it listed in two epochs, with three quarters of them."""
    for item, at, holders in slow_duties(h):
        best = h.best_count(item, at)
        yield both(best >= 0.75 * holders, lambda: f"{item[:12]} had {holders} holders in the window {h.when(at)}; 95% reached a count of {best}")


@rule
def lasts(h: History) -> Cases:
    """window-2. A saved report is in every tally of its window that is not stale, whatever rosters and wipes came between."""
    for a in filter(current, h.answers["tally"]):
        if holders := owed_holders(h, a):
            yield both(holders <= set(a.body["holders"]), lambda: (
                f"node {a.node}'s tally of {a.item[:12]} in epoch {a.about} {h.when(a.asked)} has {a.body['holders']}; {sorted(holders)} were saved"))


@rule
def inherits(h: History) -> Cases:
    """window-3. No honest member signs a count without such a report, though it never signed for it, or has lost its disk."""
    for a in h.answers["tally"]:
        holders = owed_holders(h, a)
        for t in (t for t in a.body.get("tallies") or () if holders and t["member"] not in h.liars):
            yield both(t["count"] >= len(holders), lambda: (
                f"member {t['member']} signed {t['count']} for {a.item[:12]} in epoch {a.about} {h.when(a.asked)}; {sorted(holders)} were saved"))


def expired_holders(h: History, a: Row) -> set[int]:
    counting = h.holders(a.item, a.about, a.got) | h.claimers(a.item)
    return {d.node for d in h.deliveries[a.item] if a.code == 200 and h.window > 1 and d.last < a.about and d.node not in counting}


@rule
def ends(h: History) -> Cases:
    """window-4. A report counts in no epoch after its window."""
    for a in h.answers["tally"]:
        if gone := expired_holders(h, a):
            yield both(gone.isdisjoint(a.body["holders"]), lambda: f"node {a.node}'s tally of {a.item[:12]} in epoch {a.about} still has some of {sorted(gone)}")


def had_a_receipt(h: History, node: int, item: str, dated: int) -> bool:
    """Was a report saved, or its relay long at work, before its epochs closed?"""
    closed = h.end_of(dated + 2)
    receipt = h.saved[item].get((node, dated))
    return bool(receipt and receipt.at <= closed) or node not in h.out(closed - SETTLE_S, closed) and not h.excused(closed - SETTLE_S, closed)


@cache
def renewing_in(h: History, node: int, since: float) -> set[int]:
    """The epochs in which a relay may renew what joined its arrears at some time. It does so as soon as it runs and hears most of its neighbours."""
    until = since + RENEWS_S
    faults = [o for o in h.outages if o.began <= until and since < o.ended and (node in o.nodes or h.excused(since, until))]
    stopped = any(node in o.nodes and o.kind in ("kill", "pause") and o.done <= since and until <= o.undoing for o in faults)
    unable = stopped or cut_off(h, Row(node=node, asked=since, got=until), 5)
    epochs = set() if unable else set(range(h.epoch(since), h.epoch(until) + 1))
    return epochs.union(*(renewing_in(h, node, o.ended) for o in faults if o.ended < h.record.end))


@cache
def fresh_in(h: History, node: int, item: str, first: int, dated: int) -> set[int]:
    """The epochs in which a report, first dated in one, is fresh or may have been renewed. An old disk may lack its receipt."""
    closed = h.end_of(dated + 2) + 0.001
    unsaved = [max(closed, loss.at) for loss in h.record.losses if loss.node == node and loss.at >= h.end_of(dated - 1)]
    if not had_a_receipt(h, node, item, dated):
        unsaved.append(closed)
    renewals = {e for at in unsaved if at < h.record.end for e in renewing_in(h, node, at) if e < first + h.window}
    return {dated, dated + 1}.union(*(fresh_in(h, node, item, first, e) for e in renewals))


@cache
def listable_in(h: History, item: str) -> set[int]:
    last = h.epoch(h.record.end)
    return {e for d in h.deliveries[item] for dated in range(d.first, min(d.last, last) + 1) for e in fresh_in(h, d.node, item, dated, dated)}


def pays_a_debt(h: History, item: str, count: float, epoch: int) -> bool:
    """Did an epoch in which the item was fresh close with no jury at work, and has the list not had this count since?"""
    return any(fresh < epoch and h.excused(h.end_of(fresh + 1), h.end_of(fresh + 2)) and not repeats(h, item, count, fresh - 1, epoch)
               for fresh in listable_in(h, item))


@rule
def lapses(h: History) -> Cases:
    """window-5, window-10. Each entry is counted in the epoch of a delivery, or of a renewal that a fault called for, or in the next; or else it pays a debt."""
    for scheme, item, count, epoch in h.entries:
        if h.window > 1 and scheme == h.record.scheme and not h.claimers(item):
            yield both(epoch in listable_in(h, item) or pays_a_debt(h, item, count, epoch), lambda: (
                f"{item[:12]} was listed in epoch {epoch} with no new copy, and none that was late"))


def late_duties(h: History) -> list[tuple[str, float, int]]:
    """Each (item, time, H) at which relays came back, with reports that an item needs and whose epochs had closed."""
    duties = []
    for o in (o for o in h.outages if h.window > 1 and o.ended + 2 * EPOCH_S <= h.record.end and not h.out(o.ended + 1, o.ended + 2 * EPOCH_S)):
        for item in set().union(*{a.asking for a in h.answers["view"] if a.asked > o.ended + 2 * EPOCH_S}):
            counting = [d for d in h.deliveries[item] if d.accepted and d.got < o.ended and d.first + h.window > h.epoch(o.ended + 2 * EPOCH_S)]
            holders = {d.node for d in counting if d.asked > o.done and d.node not in h.lost(d.asked, o.ended)} & h.honest
            if len(holders - o.nodes) < h.record.threshold <= len(holders) and max(d.last for d in counting) + 2 < h.epoch(o.ended):
                duties.append((item, o.ended, len(holders)))
    return duties


@rule
def renews(h: History) -> Cases:
    """window-9. Mail that relays took early in a long cut is listed within two epochs of its end."""
    for item, at, holders in late_duties(h):
        best = h.best_count(item, at)
        yield both(best >= 0.75 * holders, lambda: f"{item[:12]} had {holders} holders, of whom some were back {h.when(at)}; 95% reached a count of {best}")


@plant("slow")
def count_only_what_is_fresh(h: History) -> None:
    item, _, _ = slow_duties(h)[-1]
    for a in h.answers["view"]:
        a.entries.pop(item, None)


@plant("lasts", "inherits")
def forget_old_reports(h: History) -> None:
    a = next(a for a in calm(h, "tally") if owed_holders(h, a))
    a.body.update(holders=[], tallies=[t | {"count": 0} for t in a.body["tallies"]])


@plant("ends")
def count_for_too_long(h: History) -> None:
    a = next(a for a in calm(h, "tally") if expired_holders(h, a))
    a.body["holders"] += list(expired_holders(h, a))


def list_again(h: History, was_out: bool) -> None:
    """An item is listed as if by a renewal. None of its relays was out while it was fresh; or one was, but was back in time."""
    item, epoch = next(
        (item, epoch) for item, rows in h.deliveries.items()
        if rows and not h.claimers(item) and any(d.node in h.out(d.got, h.end_of(d.first + 1)) for d in rows) == was_out
        and (epoch := max(d.last for d in rows) + 3) > max(listable_in(h, item)))
    next(calm(h, "view")).entries[item] = h.record.threshold, epoch


@plant("lapses")
def renew_for_no_reason(h: History) -> None:
    before = count_up(RULES["lapses"](h))["docs"][1]
    list_again(h, was_out=False)
    list_again(h, was_out=True)
    assert count_up(RULES["lapses"](History(h.record)))["docs"][1] == before + 2


@plant("renews")
def list_no_late_mail(h: History) -> None:
    item = next(item for item, at, _ in late_duties(h) if h.best_count(item, at))
    for a in h.answers["view"]:
        a.entries.pop(item, None)


async def replace_disks(net: Network, waves: list[list[int]], restore: bool = False) -> None:
    """Each wave goes as soon as the last says that it is ready."""
    for wave in waves:
        async with net.killed(wave):
            net.lose_disks(wave, restore)
        await net.ready(wave)


@scene(7, window_s=WINDOW_S)
async def slow_mail(net: Network, c: Clients, dice: Random) -> None:
    """Between a campaign's copies every node loses power, one leaves and one joins, and every disk is replaced, by an empty one or an old one."""
    relays, leaver = list(net.all), dice.choice(net.all)
    net.honest.remove(leaver)  # It stops, so it is sent only slow mail.
    joiner, absence = await net.applicant()
    c.begin()
    spawn(slow_campaigns(net, c, relays))
    for n in leaver, joiner:
        spawn(c.watch(n))
    await sleep(3.5 * EPOCH_S)
    net.back_up(net.honest)
    async with net.killed(list(relays)):
        await sleep(1)
    await net.ready(relays)
    first = (await net.enact("--join", net.nodes[joiner]["dir"] / "card.json", f"--leave={leaver}")).first_epoch
    await net.until(first - 1, 7)
    relays.remove(leaver)
    await net.until(first, 0.1)
    await gather(net.retire([leaver]), admit(net, joiner, absence))
    relays.append(joiner)
    await net.ready([joiner])
    order = dice.sample(net.honest, 6)
    await replace_disks(net, [order[:2]], restore=True)
    await replace_disks(net, [order[2:4], order[4:]])
    await sleep(5 * EPOCH_S)


@scene(36, "stamp", window_s=WINDOW_S, heavy=True)
async def slow_liars(net: Network, c: Clients, dice: Random) -> None:
    """A third bury, frame, and say that they have lost nothing and have nothing. Two versions move the window, and disks are wiped as each begins."""
    def bury_or_frame(item: str, holders: set[int]) -> None:
        net.attack("bury" if len(holders) >= net.record.threshold else "frame", item=item)

    await net.corrupt(third_of_each(net, dice))
    c.on_campaign = bury_or_frame
    c.begin()
    spawn(slow_campaigns(net, c, net.honest))
    net.attack("deflate")
    net.attack("vouch", by=net.liars[::2])
    for _ in range(2):
        await sleep(1.5 * EPOCH_S)
        await net.until((await net.enact()).first_epoch, dice.uniform(-EPOCH_S, 5))
        await replace_disks(net, [[n] for n in dice.sample(net.honest, 3)])
    await sleep(6 * EPOCH_S)  # Until the old keepers have shed their reports.


@scene(40, committee_size=8, links=32, window_s=WINDOW_S)
async def slow_anyhow(net: Network, c: Clients, dice: Random) -> None:
    """A third are down from before a version until its hand-over has ended. Crashes, wipes, pauses and cuts then overlap at random."""
    c.begin()
    spawn(slow_campaigns(net, c, net.honest))
    await sleep(2 * EPOCH_S)
    first = (await net.enact()).first_epoch
    await net.until(first - 2, 8)
    async with net.killed(third(net, dice)):
        await net.until(first + 5, 5)
    await sleep(EPOCH_S)
    await medley(net, c, dice, 3, 3, 30)


@scene(18, "claim", committee_size=6, window_s=12 * EPOCH_S)
async def late_mail(net: Network, c: Clients, dice: Random) -> None:
    """Three relays are cut off, and take five minutes' mail and then campaigns that need them. For six epochs one stays so, one is down and one is paused."""
    async def stay(fault: AbstractAsyncContextManager[None]) -> None:
        async with fault:
            await sleep(6 * EPOCH_S)

    c.begin()
    await sleep(EPOCH_S)
    relays, items = dice.sample(net.honest, 3), [c.item(dice) for _ in range(18)]
    async with net.cut(relays):
        for _ in range(7):
            await gather(sleep(1), *(c.load(n, [dice.randbytes(20).hex() for _ in range(600)]) for n in relays))
        for relay, item in zip(6 * relays, items):
            await gather(*(c.deliver(n, item) for n in [relay, *dice.sample(without(net.honest, relays), net.record.threshold - 1)]))
        await gather(stay(net.killed(relays[:1])), stay(net.paused(relays[1:2])))
        for item in items:
            c.track(item)
    await sleep(EPOCH_S)
