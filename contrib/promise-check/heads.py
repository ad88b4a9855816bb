"""What docs/heads.md promises: clients that follow every head named, the rules, their planted lies, and scenes."""

import base64
import collections
import math
from asyncio import gather, sleep
from random import Random
from types import SimpleNamespace as Row

from clients import Clients, spawn
from network import EPOCH_S, Network
from plants import calm, forget, plant
from protocol import sha
from rules import SETTLE_S, Cases, History, both, complaint, decided, facts, lacking, rule
from scenes import campaign, scene, third_of_each, without
from wall import time

FRESH_S, SKEW_S, COVERED_S = 9, 4, 21


def digest(version: int, epoch: int, body: bytes) -> str:
    return str(sha(b"tallyfold/v2/update\0", version.to_bytes(8), epoch.to_bytes(8), body).hex())


def past_numbers(body: bytes, count: int) -> bytes:
    for _ in range(count):
        body = body[next(i for i, byte in enumerate(body) if byte < 128) + 1:]
    return body


def names(head: bytes) -> list[str]:
    """The digests in a head's body: docs/formats.md, Messages of heads."""
    found, rest = [], past_numbers(head, 3)
    summaries, rest = rest[0], rest[1:]
    for _ in range(summaries):
        rest = past_numbers(rest, 1)[32:]
    while rest:
        rest = past_numbers(rest, 2)
        found.append(rest[:32].hex())
        rest = rest[32:]
    return found


def follow(c: Clients) -> None:
    """Have the clients fetch each head that a lookup names, and the update that first lists each item."""
    net, dice = c.net, c.dice("heads")
    net.record.heads, net.record.updates = {}, collections.defaultdict(list)
    sought: set[str] = set()

    async def fetch_head(node: int, head: Row) -> None:
        a = await net.call(node, "head", f"/v1/head?digest={head.digest}")
        if a.code != 200:
            return sought.remove(head.digest)
        body = base64.b64decode(a.body["proposal"])
        net.record.heads[head.digest] = Row(names=names(body), seen=a.asked)
        same = a.body["head"] == vars(head) and "00" + digest(head.roster_version, net.epoch(head.time_ms / 1000), body)[2:] == head.digest
        net.fact("witnessed", same, f"node {node} gave another head for {head.digest[:12]}")
        if dice.random() < 0.2:
            await c.verify("witnessed", a.body, a.body | {"head": vars(head) | {"time_ms": head.time_ms + 1}})

    async def fetch_update(node: int, item: str) -> None:
        a = await net.call(node, "certificate", f"/v1/items/{item}/certificate")
        if a.code == 200:
            update = a.body.pop("update")
            name = digest(a.body["roster_version"], update["epoch"], base64.b64decode(update["proposal"]))
            net.record.updates[name].append((item, 1, a.body["counted_in"] + a.body.get("late_by", 0)))

    def on_view(a: Row) -> None:
        if a.code == 200 and "head" in a.body and a.body["head"]["digest"] not in sought:
            sought.add(a.body["head"]["digest"])
            spawn(fetch_head(a.node, Row(**a.body["head"])))
        for item in a.entries.keys() - sought:
            sought.add(item)
            spawn(fetch_update(a.node, item))

    c.on_view = on_view


def denials(h: History) -> list[Row]:
    """The views that say `not_popular` of something, but for those of a release that had no heads."""
    return [a for a in filter(decided, h.answers["view"]) if a.verdicts > len(a.entries) and a.asked > h.record.upgraded.get(a.node, 0)]


def quorum(n: int) -> int:
    return max(n // 2 + 1, min(math.ceil(4 * n / 7), n - math.ceil(23 * n / 60) - (n - n // 3) // 20))


def coverage(h: History) -> dict[str, set[tuple[str, int, int]]]:
    """The entries that each head is known to cover. One that no answer named is not followed."""
    covers = {name: set(entries) for name, entries in h.record.updates.items()}
    for name, head in h.record.heads.items():
        covers[name] = {e for n in head.names for e in covers.get(n, ()) if h.epoch(head.seen) <= e[2] + 4}
    return covers


@rule
def headed(h: History) -> Cases:
    """head-1. A denial names a firm head, which is fresh, has a quorum, and is of the version that governed its time.
    Or it names a closing head of the version before, from the first 4 s after that."""
    for a in denials(h):
        head, true = Row(**a.body.get("head", {"kind": None})), False
        if head.kind in ("firm", "closing"):
            made, skew = head.time_ms / 1000, SKEW_S * bool(h.out(a.asked - FRESH_S, a.got, ["clock"]))
            true = a.asked - FRESH_S - skew <= made <= a.got + skew
            if head.kind == "firm":
                true &= head.roster_version == h.version(h.epoch(made))
            else:
                true &= head.roster_version == h.version(h.epoch(made - 4.001)) == h.version(h.epoch(made)) - 1
            true &= head.votes >= quorum(len(h.record.rosters[head.roster_version].keys))
        yield both(true, lambda: f"node {a.node} denied an item {h.when(a.asked)} on {head}")


@rule
def covered(h: History) -> Cases:
    """head-2. The head that a denial names covers no live entry of the item."""
    covers = coverage(h)
    for a in denials(h):
        missing = lacking(h, a, covers.get(a.body.get("head", {}).get("digest"), ()))
        yield both(not missing, complaint(h, a, missing, "its own head covers"))


@rule
def binding(h: History) -> Cases:
    """head-3. From 21 s after any head covers an entry, no honest node denies it, whoever lies or has lost a disk."""
    covers = coverage(h)
    since = {entry: head.seen for name, head in reversed(h.record.heads.items()) for entry in covers[name]}
    for a in denials(h):
        missing = lacking(h, a, (entry for entry, at in since.items() if at + COVERED_S <= a.asked))
        yield both(not missing, complaint(h, a, missing, "a head had covered over 21 s before"))


@rule
def witnessed(h: History) -> Cases:
    """head-4. A node that keeps running gives the head that it named. `tallyfold verify` passes that, and refuses it with another time."""
    yield from facts(h, "witnessed")
    for a in h.answers["head"]:
        if a.node not in h.out(a.asked - 1, a.got, ["kill", "unreadable", "clock"]):
            yield both(a.code == 200, lambda: f"node {a.node} answered {a.code} {a.body.get('error')} {h.when(a.asked)}, for a head that it had just named")


@rule
def recalled(h: History) -> Cases:
    """head-8. A node remembers each lapsed listing that a head covered, though it was away or lost its disk; or it says that it cannot tell yet."""
    covers = coverage(h)
    counted = {item: epoch for name in h.record.heads for item, _, epoch in covers[name]}
    for a in denials(h):
        accounted = a.entries.keys() | a.remembered | a.unread | a.doubted
        missing = [item[:12] for item in a.asking if counted.get(item, math.inf) + 3 < a.epoch and item not in accounted]
        yield both(not missing, lambda: f"node {a.node} had no memory of {len(missing)} listings {h.when(a.asked)}: {missing[:2]}")


@plant("recalled")
def forget_what_lapsed(h: History) -> None:
    next(calm(h, "view")).remembered = set()


@plant("headed")
def deny_on_an_old_head(h: History) -> None:
    next(calm(h, "view")).body["head"]["time_ms"] -= 1000 * FRESH_S


@plant("covered", "binding")
def deny_a_covered_entry(h: History) -> None:
    forget(h, calm(h, "view"), lambda a: a.asked - COVERED_S - 6)


@plant("witnessed")
def lose_a_head(h: History) -> None:
    next(calm(h, "head")).code = 404


@scene(14)
async def bare_heads(net: Network, c: Clients, dice: Random) -> None:
    """Six of 14 are down, which leaves just a quorum. Two of the rest then lose their disks, so that too few are sound for a firm head."""
    await net.follow(1)
    order = dice.sample(net.all, 14)
    c.begin()
    await sleep(4)
    net.back_up(order[6:7])
    async with net.killed(order[:6]):
        await sleep(12)
        restarted = time()
        async with net.killed(order[6:8]):
            net.lose_disks(order[6:7], restore=True)
            net.lose_disks(order[7:8])
        await sleep(2.5 * EPOCH_S)
    net.record.doubt = restarted, time() + SETTLE_S


@scene(24)
async def two_faced(net: Network, c: Clients, dice: Random) -> None:
    """Five honest nodes reach only each other and the liars, who equivocate, vouch and withhold: one short of a quorum. Two of the five lose their disks."""
    await net.corrupt(third_of_each(net, dice))
    few = dice.sample(net.honest, 5)
    c.begin()
    for name in "equivocate", "vouch", "spoil", "stall":
        net.attack(name)
    await sleep(4)
    async with net.cut(few, net.honest):
        for turn in range(14):
            net.attack("bury", item=campaign(c, dice, without(net.honest, few)))
            if turn == 4:
                async with net.killed(few[:2]):
                    net.lose_disks(few[:2])
            await sleep(2)
    # promises.md, "Time spent stale": too many were out into a fourth epoch, and the liars go on attacking (A60).
    net.record.doubt = time(), time() + 4 * EPOCH_S


@scene(15)
async def shifting(net: Network, c: Clients, dice: Random) -> None:
    """Six of 15 are cut off, and at once another six, so that only three are in both majorities. One of those loses its disk at each shift."""
    await net.follow(2)
    order, end = dice.sample(net.all, 15), time() + 4.5 * EPOCH_S
    sides, both_sides = [order[:6], order[6:12]], order[12:]
    c.begin()
    await sleep(3)
    cut = net.cut(sides[0])
    await cut.__aenter__()
    while time() < end:
        await sleep(dice.uniform(3, 12))
        sides.reverse()
        earlier, cut, wiped = cut, net.cut(sides[0]), [dice.choice(both_sides)]
        await cut.__aenter__()
        async with net.killed(wiped):
            net.lose_disks(wiped)
            await earlier.__aexit__(None, None, None)
        await gather(*(c.look(n) for n in sides[1]))
    await cut.__aexit__(None, None, None)


@scene(24)
async def slept_through(net: Network, c: Clients, dice: Random) -> None:
    """A sixth lie. Four nodes and a follower miss some listings' whole lives: one is paused, one cut off, and the rest are down. Two of those lose their disks."""
    await net.corrupt(dice.sample(net.all, 4))
    await net.follow(1)
    paused, cut, *down = dice.sample(net.honest, 4) + net.followers
    c.begin()
    for name in "vouch", "tease":
        net.attack(name)
    await sleep(2)
    async with net.paused([paused]), net.cut([cut]), net.killed(down):
        net.lose_disks(down[1:])
        await sleep(4.3 * EPOCH_S)
