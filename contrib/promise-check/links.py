"""Scenes for links that break, rest or fall silent for a moment."""

from asyncio import gather, sleep
from random import Random

from clients import Clients, spawn
from network import EPOCH_S, Network
from scenes import campaign, handed_over, medley, scene, third, third_of_each, without


@scene(24)
async def resets(net: Network, c: Clients, dice: Random) -> None:
    """Again and again, the busy links of a third of the nodes are reset, so that both ends dial. Nobody is excused."""
    c.begin()
    for _ in range(8):
        await sleep(dice.choice([0.5, 1.5, 4, 8]))
        await net.reset_links(third(net, dice))


@scene(24)
async def naps(net: Network, c: Clients, dice: Random) -> None:
    """A third vouch for anything. One node is paused again as soon as it has asked what it missed, while 40 campaigns a second are listed."""
    await net.corrupt(third_of_each(net, dice))
    c.begin()
    for name in "vouch", "tease":
        net.attack(name)
    spawn(c.bulk(dice, net.honest, 40, 3 * EPOCH_S))
    for napper in dice.sample(net.honest, 3):
        for awake_s in 0.03, 0.1, 0.3, 2:
            async with net.paused([napper]):
                campaign(c, dice, without(net.honest, [napper]))
                await sleep(dice.uniform(2.1, 3))
            spawn(c.look(napper))
            await sleep(awake_s)


@scene(48, links=32, committee_size=8)
async def resting(net: Network, c: Clients, dice: Random) -> None:
    """A sparse network gets new neighbours. While the old links rest, nodes fail, and the old committees are asked for tallies."""
    roster = await net.enact()
    await net.until(roster.first_epoch - 2, 5)
    c.begin()
    await net.until(roster.first_epoch - 1, 5)
    reports = await gather(*(c.save(n, c.item(dice)) for n in dice.sample(net.all, 8)))
    faults = spawn(medley(net, c, dice, 2, 4, 3 * EPOCH_S))
    for _ in range(3 * EPOCH_S):
        for report in reports:
            spawn(c.tally(dice.choice(net.all), report.item, report.about))
        await sleep(1)
    await faults


@scene(48, links=32, committee_size=8)
async def reseed_twice(net: Network, c: Clients, dice: Random) -> None:
    """A sparse network, of which a third bury campaigns, gets new committees twice in a row. Saved holders are down at the second change."""
    await net.corrupt(third_of_each(net, dice))
    first = await net.enact()
    await sleep(EPOCH_S)
    second = await net.enact()
    await net.until(first.first_epoch - 1, 0)

    def bury(item: str, holders: set[int]) -> None:
        if len(holders) >= net.record.threshold:
            net.attack("bury", item=item)

    c.on_campaign = bury
    c.begin()
    await handed_over(net, c, dice, second, lambda nodes: sleep(0))
