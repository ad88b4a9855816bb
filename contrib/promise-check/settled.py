"""Once long faults are over, all mail that was taken counts: a scene, its rule, and that rule's planted lie."""

from asyncio import sleep
from collections import defaultdict
from math import inf
from random import Random
from types import SimpleNamespace as Row

from clients import Clients
from network import EPOCH_S, Network
from plants import plant
from rules import Cases, History, both, current, rule
from scenes import scene
from wall import time


def last_tallies(h: History) -> list[Row]:
    return [a for a in h.answers["tally"] if getattr(a, "settled", False)]


@rule
def settled(h: History) -> Cases:
    """window-11. Every delivery that an answer called taken is in its last tally, and the list has agreed with that tally."""
    listed: dict[str, int] = defaultdict(int)
    for view in h.answers["view"]:
        for item, (count, _) in view.entries.items():
            listed[item] = max(listed[item], count)
    for a in last_tallies(h):
        taken, holders = {d.node for d in h.deliveries[a.item] if d.accepted}, set(a.body.get("holders", ()))
        least = 0.75 * len(holders) if len(holders) >= h.record.threshold else 0
        yield both(current(a) and taken <= holders and least <= listed[a.item] <= len(holders), lambda: (
            f"{sorted(taken)} took {a.item[:12]}; its last tally has {sorted(holders)} (stale: {a.stale}), and it was listed with {listed[a.item]}"))


@plant("settled")
def lose_late_mail(h: History) -> None:
    next(a for a in last_tallies(h) if a.body["holders"]).body["holders"] = []


@scene(9, "claim", window_s=60 * EPOCH_S)
async def long_faults(net: Network, c: Clients, dice: Random) -> None:
    """Up to four relays are cut off for 8 to 16 epochs, one of them alone, and restart meanwhile. Copies of new, repeated and listed items come on both sides."""
    async def mail_for_an_epoch() -> None:
        for _ in range(3):
            items.append(c.item(dice))
            c.tracked[items[-1]] = inf
        for _ in range(EPOCH_S * 2):
            await c.deliver(dice.choice(net.all), dice.choice(items[-dice.choice([3, 3, 3, 6]):]))
            await sleep(0.45)

    items: list[str] = []
    c.begin()
    await mail_for_an_epoch()
    async with net.cut(apart := dice.sample(net.all, dice.randint(2, 4))), net.cut(apart[:1]):
        for turn in range(dice.randint(8, 16)):
            if turn % 3 == 0:
                async with net.killed([dice.choice(apart) if turn else apart[0]]):
                    await sleep(0.5)
            await mail_for_an_epoch()
    await sleep(4 * EPOCH_S)
    for item in items:
        (await c.tally(dice.choice(net.all), item, net.epoch(time() - 3))).settled = True
