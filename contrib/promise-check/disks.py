"""Scenes in which the power fails: each node's folder is a file system of its own, which then loses all that was not synced. They need root."""

import fcntl
import os
import re
import struct
import subprocess
from asyncio import create_subprocess_exec, gather, sleep
from random import Random
from types import SimpleNamespace as Row

from clients import Clients, spawn
from network import EPOCH_S, Network
from scenes import scene, third
from wall import time

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
SECTOR_BYTES = 512


async def shell(script: str, *words: object) -> None:
    process = await create_subprocess_exec("sh", "-ec", script, *map(str, words))
    assert await process.wait() == 0, script


async def own_disks(net: Network) -> None:
    """The disks are in memory, so that no other work delays a mount. The marks stay behind, or every folder would be taken for a backup."""
    await net.stop(net.all)
    await shell('mkdir "$0"; mount -t tmpfs tmpfs "$0"', net.folder / "disks")
    script = 'rm -f "$0/mark"; mkfs.ext4 -q -b 4096 -d "$0" "$1" 64m >/dev/null; mount -o loop "$1" "$0"; chmod 700 "$0"'
    await gather(*(shell(script, net.nodes[n]["dir"], net.folder / f"disks/{n}") for n in net.all))
    net.start(net.all)
    await net.ready(net.all)


async def lose_unsynced(net: Network, node: int) -> None:
    folder = os.open(net.nodes[node]["dir"], os.O_RDONLY)
    fcntl.ioctl(folder, EXT4_SHUTDOWN, WITHOUT_FLUSH)
    os.close(folder)
    await shell('umount "$0"; mount -o loop "$1" "$0"', net.nodes[node]["dir"], net.folder / f"disks/{node}")


async def drip(net: Network, c: Clients, node: int, taken: list[Row]) -> None:
    """Each call is a sync, so the ring starts again every few seconds."""
    dice = c.dice(f"drip {node}")
    while c.sending:
        if (delivery := await c.deliver(node, c.item(dice, track=False))).accepted:
            taken.append(delivery)
        await sleep(0.02 if delivery.accepted else 0.2)


async def ask_after(net: Network, c: Clients, node: int, taken: list[Row]) -> None:
    """Ask a node that has just started for the last reports that it accepted, and for some from earlier turns of the ring."""
    asking = taken[-15:] + taken[-400:-15:10]
    await net.ready([node])
    for delivery in asking:
        await c.report(node, delivery.item, delivery.last)


async def begin(net: Network, c: Clients) -> dict[int, list[Row]]:
    await own_disks(net)
    c.begin()
    taken: dict[int, list[Row]] = {n: [] for n in net.all}
    for n in net.all:
        spawn(drip(net, c, n, taken[n]))
    return taken


@scene(9, "claim", root=True)
async def blackouts(net: Network, c: Clients, dice: Random) -> None:
    """The power fails at all nodes at once, three times. Once it fails again while they start."""
    taken = await begin(net, c)
    for cuts in 1, 2, 1:
        await sleep(dice.uniform(12, 12 + EPOCH_S / 2))
        for _ in range(cuts):
            async with net.killed(net.all):
                await gather(*(lose_unsynced(net, n) for n in net.all))
            await sleep(dice.uniform(0, 0.3))
        await gather(*(ask_after(net, c, n, taken[n]) for n in net.all))


async def die_in_a_write(net: Network, node: int, ring: str) -> range:
    """Kill a node as it begins to sync its ring. Return where the sectors of that write begin."""
    tracer = await create_subprocess_exec(
        "strace", "-f", "-s0", f"--trace-path={ring}", "--trace=pwrite64,fdatasync", "--inject=fdatasync:signal=KILL:when=2",
        f"--attach={net.nodes[node]['pid']}", stderr=subprocess.PIPE)
    _, said = await tracer.communicate()
    length, at = map(int, re.findall(rb'pwrite64\(\d+, ""\.*, (\d+), (\d+)', said)[-1])
    while net.running(node):
        await sleep(0.005)
    return range(at, at + length, SECTOR_BYTES)


@scene(9, "claim", root=True)
async def torn(net: Network, c: Clients, dice: Random) -> None:
    """Again and again, the power fails at a third of the nodes in the middle of a write. Any of its sectors are lost."""
    async def tear(node: int) -> None:
        async def crash() -> None:
            sectors = await die_in_a_write(net, node, ring)
            with open(ring, "r+b", buffering=0) as file:
                for at in dice.sample(sectors, dice.randint(1, len(sectors))):
                    os.pwrite(file.fileno(), bytes(SECTOR_BYTES), at)
                os.fdatasync(file)
            await lose_unsynced(net, node)

        ring = net.data(node) + "/ring.v1"
        async with net.outage("kill", [node], crash, lambda: net.start([node])):
            pass
        await ask_after(net, c, node, taken[node])

    taken, end = await begin(net, c), time() + 4 * EPOCH_S
    while time() < end:
        await sleep(dice.uniform(1, 6))
        await gather(*map(tear, third(net, dice)))
