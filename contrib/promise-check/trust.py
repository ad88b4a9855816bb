"""What `popular` and `reported` promise where nobody is trusted alone: the rules, their planted lies, and scenes."""

from asyncio import sleep
from random import Random

from clients import Clients, spawn
from network import EPOCH_S, Network
from plants import calm, plant
from rules import Cases, History, both, decided, owed, rule
from scenes import scene, third, third_of_each

SOURCES_NEEDED = 2  # of two


@rule
def status(h: History) -> Cases:
    """trust-1. An entry is `popular` if its count reaches the bar of its epoch, and otherwise `reported`."""
    for a in filter(decided, h.answers["view"]):
        wrong = [(item[:12], entry) for item, entry in a.entries.items() if (entry[0] < h.bar(entry[1])) != (item in a.reported)]
        yield both(not wrong, lambda: f"node {a.node} gave {wrong[:2]} the wrong status {h.when(a.asked)}")


@rule
def crosses(h: History) -> Cases:
    """trust-2. An item with as many honest holders as the bar is `popular` at 95% within two epochs."""
    for item, at, *holders in h.duties:
        if bar := h.bar(h.epoch(at) - 2):
            best = h.best_count(item, at)
            docs, brief = (owed(n >= bar, best >= bar) for n in holders)
            yield docs, brief, lambda: f"{item[:12]} had {max(holders)} holders {h.when(at)}; 95% reached {best}, and the bar is {bar}"


@rule
def stays(h: History) -> Cases:
    """trust-3. What a node has called `popular` it does not call `reported` until that entry expires, while it has its disk."""
    for node, views in h.views.items():
        popular: dict[str, tuple[int, float]] = {}
        for a in filter(decided, views):
            demoted = [i[:12] for i in a.reported & popular.keys() if a.epoch <= popular[i][0] + 3 and h.last_loss(node, a.got) < popular[i][1]]
            yield both(not demoted, lambda: f"node {node} called {demoted[:2]} only reported {h.when(a.asked)}")
            popular |= {item: (epoch, a.got) for item, (_, epoch) in a.entries.items() if item not in a.reported}


@rule
def sources(h: History) -> Cases:
    """trust-4. Nothing is listed on the stamps of too few sources."""
    for (scheme, item, count, epoch), at in h.entries.items():
        if scheme == "stamp" and epoch >= h.record.distrusts_from:
            stamped = {d.source for d in h.deliveries.get(item, ()) if d.asked <= at and d.first <= h.held_in(scheme, item, count, epoch) <= d.last + 1}
            yield both(len(stamped) >= SOURCES_NEEDED, lambda: f"{item[:12]} was listed {h.when(at)} on stamps of the sources {stamped}")


@plant("status", "stays")
def demote(h: History) -> None:
    a = next(calm(h, "view"))
    a.reported = set(a.entries)


@plant("crosses")
def stop_below_the_bar(h: History) -> None:
    for a in (a for a in h.answers["view"] if a.node % 5 == 0):
        a.entries = {item: (min(count, h.bar(epoch) - 1), epoch) for item, (count, epoch) in a.entries.items()}


@plant("sources")
def stamp_all_by_one(h: History) -> None:
    for d in h.record.deliveries:
        d.source = 0


async def distrust(net: Network, *changes: object) -> int:
    """Have the network trust nobody alone, as one that is founded with the defaults does. Return the first such epoch."""
    net.record.distrusts_from = first = int((await net.enact("--trust=none", *changes)).first_epoch)
    return first


async def one_after_another(net: Network, dice: Random) -> None:
    """An honest node restarts, one is wiped, and one is cut off."""
    for turn in range(3):
        await net.phase(5)
        victim = [dice.choice(net.honest)]
        async with net.cut(victim) if turn == 2 else net.killed(victim):
            if turn == 1:
                net.lose_disks(victim)
            await sleep(7 if turn == 2 else 1)


@scene(24, "claim")
async def reported(net: Network, c: Clients, dice: Random) -> None:
    """No claims are trusted. A third flood, frame and bury. Campaigns stop just below the bar, or just reach it."""
    def bury_or_frame(item: str, holders: set[int]) -> None:
        net.attack("bury" if len(holders) >= net.record.threshold else "frame", item=item)

    async def near_the_bar() -> None:
        while c.sending:
            item = c.item(dice)
            net.attack("bury", item=item)
            for n in dice.sample(net.honest, bar - dice.randint(0, 1)):
                spawn(c.mail(n, item, dice.uniform(0, 4)))
            await sleep(1)

    first = await distrust(net)
    await net.corrupt(third_of_each(net, dice))
    await net.follow(1)
    await net.until(first, 0.5)
    bar = (await net.call(net.honest[0], "status", "/v1/status")).body["popular_claims"]
    c.on_campaign = bury_or_frame
    c.begin()
    net.attack("flood", count=300, shared=True)
    spawn(near_the_bar())
    await one_after_another(net, dice)


@scene(18, "claim")
async def trust_ends(net: Network, c: Clients, dice: Random) -> None:
    """A network stops trusting any claims. Items that were popular just before get one more holder, and a third of the nodes lose their disks."""
    first = await distrust(net)
    await net.follow(1)
    await net.until(first - 2, 5)
    c.begin()
    await net.until(first - 1, 4)
    for item in [c.item(dice) for _ in range(8)]:
        for i, n in enumerate(dice.sample(net.all, 5)):
            spawn(c.mail(n, item, 8 * (i == 4)))
    await net.until(first, 6)
    async with net.killed(wiped := third(net, dice)):
        net.lose_disks(wiped)
    await sleep(EPOCH_S)


@scene(24, "stamp")
async def lying_source(net: Network, c: Clients, dice: Random) -> None:
    """Half of the relays are behind each of two sources. One lies: it stamps newsletters for a third of the members, and is the first to deliver some campaigns."""
    async def stamped_twice(node: int, item: str) -> None:
        for source in gateways:
            delivery = await c.deliver(node, item, source=source)
            await sleep(1)
        await c.seek(node, item, delivery.first, dice)

    async def lie() -> None:
        while c.sending:
            framed, raced = c.item(dice), c.item(dice)
            net.attack("frame", item=framed)
            for n in net.liars + dice.sample(net.honest, 1):
                spawn(c.deliver(n, framed, source=gateways[0]))
            for n in dice.sample(net.honest, 5):
                spawn(stamped_twice(n, raced))
            await sleep(3)

    second, card = await net.second_source()
    gateways = [net.source, second]
    first = await distrust(net, "--add-source", card)
    await net.corrupt(third_of_each(net, dice))
    await net.until(first, 0.5)
    net.gateways = {n: gateways[i % 2] for i, n in enumerate(net.honest)}
    net.record.sources_needed = SOURCES_NEEDED
    c.begin()
    spawn(lie())
    await one_after_another(net, dice)
