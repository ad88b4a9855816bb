"""Scenes in which a network that the last release founded, and is running, is upgraded as CHANGELOG.md says."""

import math
import pathlib
import signal
import subprocess
import tempfile
from asyncio import gather, sleep
from random import Random

from clients import Clients, spawn
from network import EPOCH_S, Network
from rules import SETTLE_S
from scenes import saved_and_sought, scene, without
from wall import time

RELEASE = "958722a"


def build_release(programs: pathlib.Path) -> None:
    with tempfile.TemporaryDirectory() as source:
        subprocess.run(["tar", "-x", "-C", source], input=subprocess.check_output(["git", "archive", RELEASE]), check=True)
        subprocess.run(["go", "build", "-trimpath", "-o", f"{programs}/release/", "./cmd/..."], cwd=source, check=True)


async def run_release(net: Network, c: Clients) -> None:
    """From here on today's `verify` is given the release's certificates too."""
    await net.follow(1)
    net.programs = net.programs.parent
    net.record.upgraded = dict.fromkeys(net.all + net.followers, math.inf)
    c.begin()
    await sleep(12)


async def replace(net: Network, nodes: list[int], number: signal.Signals) -> None:
    async with net.killed(nodes, number):
        for n in nodes:
            settings = pathlib.Path(net.nodes[n]["dir"]) / "node.toml"  # The release's network has never named its trust.
            settings.write_text("trust_anyone = true\n" + (settings.read_text() if settings.exists() else ""))
            net.nodes[n]["command"][0], net.record.upgraded[n] = net.programs / "tallyfold", time()


@scene(24, release=True)
async def upgrade(net: Network, c: Clients, dice: Random) -> None:
    """All are killed, and start as today's program. Two holders of each item were saved before, and then go down; two more come."""
    await run_release(net, c)
    holders, items = dice.sample(net.all, 4), [c.item(dice) for _ in range(8)]
    await net.phase(1)
    await gather(*(saved_and_sought(c, dice, n, item) for item in items for n in holders[:2]))
    await replace(net, net.all + net.followers, signal.SIGKILL)
    await net.ready(net.all)
    async with net.killed(holders[:2]):
        for item in items:
            for n in holders[2:]:
                spawn(c.mail(n, item))
        await sleep(2 * EPOCH_S)


@scene(24, release=True)
async def slow_upgrade(net: Network, c: Clients, dice: Random) -> None:
    """A third at a time, 12 s apart. The two programs have no links, so the third that is alone counts as cut off."""
    await run_release(net, c)
    order = dice.sample(net.all, 24)
    first, second, last = order[:8], order[8:16], order[16:]
    for wave, alone in (first, first), (second, last + net.followers):
        began = time()
        async with net.outage("cut", alone, lambda: replace(net, wave, signal.SIGTERM), lambda: None,
                              [(a, b) for a in alone for b in without(net.all, alone)]):
            await sleep(12)
    await replace(net, last + net.followers, signal.SIGTERM)
    net.record.doubt = began, time() + SETTLE_S  # All of the larger side have restarted, and the rest were away (N85).
    await sleep(EPOCH_S)
