"""What is promised when there is too much to do: the rules, their planted lies, and scenes."""

from asyncio import sleep
from random import Random
from statistics import median

from clients import Clients, spawn
from network import EPOCH_S, Network
from plants import plant
from rules import Cases, History, both, rule
from scenes import saved_and_sought, scene, third, third_of_each, without


async def watch_status(net: Network, c: Clients) -> None:
    dice = c.dice("status")
    while c.watching:
        spawn(net.call(dice.choice(net.honest), "pace", "/v1/status"))
        await sleep(0.2)


@rule
def warns(h: History) -> Cases:
    """pace-1. A node warns while it holds mail back or refuses it, and only then."""
    for a in (a for a in h.answers["pace"] if a.code == 200):
        warned = any(warning["topic"] == "overload" for warning in a.body.get("warnings", ()))
        yield both(warned == (a.body["held_back"] > 0 or a.body["refusing"]), lambda: f"node {a.node} held {a.body['held_back']} back {h.when(a.asked)}; it warned: {warned}")


@rule
def drains(h: History) -> Cases:
    """pace-2. Two epochs after the last mail, no node holds any back, or says that it refuses."""
    for a in (a for a in h.answers["pace"] if a.code == 200 and a.asked > h.record.end - 1):
        yield both(a.body["held_back"] == 0 and not a.body["refusing"], lambda: f"node {a.node} still held {a.body['held_back']} back {h.when(a.asked)}")


@rule
def tempo(h: History) -> Cases:
    """pace-5. The tempo is from 1 to 4. Once nothing has been asked of a node for 15 s, no liar keeps it over 2."""
    answers = [a for a in h.answers["pace"] if a.code == 200]
    for a in answers:
        yield both(1 <= a.body["tempo"] <= 4, lambda: f"node {a.node}'s tempo was {a.body['tempo']} {h.when(a.asked)}")
    if rested := [a.body["tempo"] for a in answers if a.asked > h.record.end - 6]:  # The machine can slow any one of them.
        yield both(median(rested) <= 2, lambda: f"at rest, the median tempo was {median(rested)}")


@plant("tempo")
def stay_slow(h: History) -> None:
    for a in h.answers["pace"]:
        a.body["tempo"] = 3


@plant("warns", "drains")
def hold_back_in_silence(h: History) -> None:
    next(a for a in reversed(h.answers["pace"]) if a.code == 200).body["held_back"] = 1


@scene(18, heavy=True)
async def held_back(net: Network, c: Clients, dice: Random) -> None:
    """Every node has a tenth of a core, and gets 400 fingerprints a second for 8 s. A third crash with their backlogs as that ends."""
    c.begin()
    spawn(watch_status(net, c))
    await sleep(4)
    async with net.overloaded():
        async with net.starved(net.all, 0.1):
            await c.bulk(dice, net.all, 1800, 8)
        async with net.killed(third(net, dice)):
            pass
    await sleep(3.5 * EPOCH_S)


@scene(24, "claim", heavy=True)
async def throttled(net: Network, c: Clients, dice: Random) -> None:
    """A third say that they can afford no mail, or heed no pace and flood. One relay has 30 times the planned mail, and is owed as much as any."""
    await net.corrupt(third_of_each(net, dice))
    large = dice.choice(net.honest)
    c.begin()
    spawn(watch_status(net, c))
    net.attack(dice.choice(["throttle", "throttle", "urge"]))
    net.attack("flood", count=1000)
    for _ in range(3 * EPOCH_S):
        spawn(c.load(large, [dice.randbytes(20).hex() for _ in range(420)]))
        item = c.item(dice)
        spawn(saved_and_sought(c, dice, large, item))
        for n in dice.sample([n for n in net.honest if n != large], net.record.threshold - 1):
            spawn(c.mail(n, item))
        await sleep(1)


@scene(18)
async def crowded(net: Network, c: Clients, dice: Random) -> None:
    """Two thirds wake late for most ticks, as on a crowded machine, while the rest are wiped and cut off. Half of the former then crash."""
    others = third(net, dice)
    late = without(net.all, others)
    c.begin()
    spawn(watch_status(net, c))
    async with net.starved(late, 0.25):
        await sleep(8)
        async with net.killed(others):
            net.lose_disks(others)
        await sleep(12)
        async with net.cut(others):
            await sleep(8)
        await sleep(12)
    async with net.killed(late[::2]):
        pass
