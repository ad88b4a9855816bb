"""What docs/mistakes.md promises: operators who clear and undo, the rules, their planted lies, and scenes."""

from asyncio import gather, sleep
from random import Random
from types import SimpleNamespace as Row

from clients import Clients, spawn
from network import Network
from plants import calm, plant
from rules import SETTLE_S, Cases, History, both, decided, grouped, rule
from scenes import medley, scene, without

SPREAD_S = 6  # "within seconds"; a node has 5 to notice a cut


async def operators(net: Network, c: Clients) -> None:
    """Every 3 s all relays get a message. Just enough members ask to clear it, or one fewer; and one may later take that back."""
    async def ask(node: int, item: str, undo: bool = False) -> None:
        body = {"fingerprints": [item], "undo": undo}
        while c.sending and (await net.call(node, "plea", "/v1/clearings", body, item=item, undo=undo)).code not in (200, 409):
            await sleep(1)

    async def clear(item: str, askers: list[int], undone: bool) -> None:
        await gather(*(ask(n, item) for n in askers))
        if undone:
            await sleep(12)
            await ask(askers[0], item, undo=True)

    dice = c.dice("operators")
    while c.sending:
        item = c.item(dice)
        for n in net.honest:
            spawn(c.mail(n, item))
        spawn(clear(item, dice.sample(net.honest, len(net.all) // 3 + (dice.random() < 0.75)), dice.random() < 0.4))
        await sleep(3)


def askers(h: History, pleas: list[Row], a: Row) -> tuple[int, int]:
    """How many members a view must know to be asking, and how many it may take to be."""
    def has_spread(plea: Row) -> bool:
        since = a.asked - SPREAD_S - SETTLE_S
        at_once = plea.got + SPREAD_S <= a.asked and plea.node not in h.out(plea.asked - SETTLE_S, plea.got + SPREAD_S)
        return plea.code == 200 and (at_once or plea.got <= since and plea.node not in h.out(since, a.got))

    surely = possibly = 0
    for own in grouped((p for p in pleas if p.asked <= a.got and p.code != 503), lambda p: p.node).values():
        spread = has_spread(own[-1])
        surely += spread and not own[-1].undo
        possibly += not (spread and own[-1].undo)
    return surely, possibly


@rule
def cleared(h: History) -> Cases:
    """clear-1. Once over a third of the members ask, no node gives the item's listing without `cleared`."""
    pleas = grouped(h.answers["plea"], lambda p: p.item)
    for a in filter(decided, h.answers["view"]):
        for item in pleas.keys() & a.entries.keys():
            yield both(item in a.cleared or askers(h, pleas[item], a)[0] <= h.record.size // 3,
                       lambda: f"node {a.node} listed {item[:12]} {h.when(a.asked)}, and not as cleared")


@rule
def uncleared(h: History) -> Cases:
    """clear-2. A third of the members clear nothing, and a clearing ends when too few are left."""
    pleas = grouped(h.answers["plea"], lambda p: p.item)
    for a in filter(decided, h.answers["view"]):
        for item in a.cleared - a.doubted:
            yield both(askers(h, pleas[item], a)[1] > h.record.size // 3, lambda: f"node {a.node} called {item[:12]} cleared {h.when(a.asked)}")


@plant("cleared")
def forget_a_clearing(h: History) -> None:
    next(a for a in calm(h, "view") if a.cleared & a.entries.keys()).cleared = set()


@plant("uncleared")
def keep_what_was_undone(h: History) -> None:
    next(calm(h, "view")).cleared = {next(p.item for p in h.answers["plea"] if p.undo and p.code == 200)}


@scene(18)
async def clearings(net: Network, c: Clients, dice: Random) -> None:
    """Operators clear and undo, while crashes, wipes, pauses and cuts overlap at random. Two followers are then cut off, and one is wiped."""
    await net.follow(2)
    c.begin()
    spawn(operators(net, c))
    await medley(net, c, dice, 3, 2, 35)
    async with net.followers_cut():
        async with net.killed(net.followers[:1]):
            net.lose_disks(net.followers[:1])
        await sleep(10)


@scene(12)
async def clearings_rollback(net: Network, c: Clients, dice: Random) -> None:
    """Operators clear and undo. After a power cut, two thirds come back with old or empty disks, and the rest are 10 s late."""
    await net.follow(1)
    c.begin()
    spawn(operators(net, c))
    nodes = dice.sample(net.all, 8) + net.followers
    await sleep(10)
    net.back_up(nodes[:4])
    await sleep(20)
    async with net.killed(without(net.all, nodes)):
        async with net.killed(nodes):
            net.lose_disks(nodes[:4], restore=True)
            net.lose_disks(nodes[4:])
        await sleep(10)
