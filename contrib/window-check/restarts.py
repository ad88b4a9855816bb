"""Scenes in which most nodes go back to before a listing, while one that has shown it is away. Nobody may deny it."""

import collections
import pathlib
import signal
import time
from typing import Callable

from network import until
from scenes import Stage, scene

Step = Callable[[Stage, list[int]], None]


def remount(s: Stage, n: int, between: str) -> None:
    s.net.shell(f"umount d{n} && {between} && mount -o loop d{n}.img d{n}")


def snapshot(s: Stage, nodes: list[int]) -> None:
    for n in nodes:
        remount(s, n, f"cp --sparse=always d{n}.img old{n}.img")


def roll_back(s: Stage, nodes: list[int]) -> None:
    for n in nodes:
        remount(s, n, f"mv old{n}.img d{n}.img")


def go_back(s: Stage, name: str, keep: Step, lose: Step, start: Step | None = None) -> None:
    """One node is down while the rest list a campaign. Another is then paused, and the rest lose what they did since `keep`."""
    net, nodes = s.net, s.dice.sample(s.net.nodes, len(s.net.nodes))
    absent, witness, rest = nodes[0], nodes[1], sorted(nodes[2:])
    with s.fault(name, rest):
        net.stop(*rest, how=signal.SIGTERM)
        keep(s, rest)
        net.run(*rest)
        s.mail.recover(15)
        net.stop(absent)
        item = s.mail.campaign([witness, *rest]).fingerprint

        def status(n: int) -> str:
            return str(s.mail.look_up(n, [item]).page.get("results", [{}])[0].get("status"))

        until("the campaign is shown", lambda: status(witness) in ("popular", "reported"), 120)
        time.sleep(1)
        cut = net.cut([witness])
        net.stop(*rest, how=signal.SIGTERM)
        lose(s, rest)
        for n in rest:
            s.mail.lose_disk(n)
        if start:
            start(s, rest)
        net.run(absent, *rest)
        said, end = collections.Counter[str](), time.time() + net.epoch_s
        while time.time() < end:
            said.update(status(n) for n in (absent, *rest))
            time.sleep(0.3)
        net.say(f"   of {item[:8]}, which {witness} has shown, the others say {dict(said)}")
        net.heal(cut)
    s.mail.recover(25)


@scene
def rolled_back(s: Stage) -> None:
    """Whole disks go back to a snapshot, with no reboot."""
    go_back(s, "roll back", snapshot, roll_back)


@scene
def rolled_back_and_killed(s: Stage) -> None:
    """The same, and each start but the last is killed, ever later."""
    def kill_starts(s: Stage, nodes: list[int]) -> None:
        for k in range(14):
            s.net.run(*nodes)
            time.sleep(0.03 * 1.35**k)
            s.net.stop(*nodes, how=signal.SIGKILL)
    go_back(s, "roll back, and kill the starts of", snapshot, roll_back, kill_starts)


@scene
def copied_back(s: Stage) -> None:
    """Folders are restored from a backup. The nodes are started, and restarted."""
    def back_up(s: Stage, nodes: list[int]) -> None:
        for n in nodes:
            s.net.back_up(n)

    def restore(s: Stage, nodes: list[int]) -> None:
        for n in nodes:
            s.net.restore(n)
        s.net.run(*nodes)
        time.sleep(3)
        s.net.stop(*nodes, how=signal.SIGTERM)
    go_back(s, "restore, and start twice", back_up, restore)


@scene
def failed_back(s: Stage) -> None:
    """Folders are copied to spare machines and run there. Those are lost, and the first machines are started again."""
    boots: dict[int, pathlib.Path] = {}

    def move(s: Stage, nodes: list[int]) -> None:
        for n in nodes:
            s.net.shell(f"mv d{n}/node d{n}/first && cp -a d{n}/first d{n}/node")
            boots[n] = s.net.boots.pop(f"n{n}")

    def move_back(s: Stage, nodes: list[int]) -> None:
        for n in nodes:
            s.net.shell(f"rm -r d{n}/node && mv d{n}/first d{n}/node")
            s.net.boots[f"n{n}"] = boots[n]
    go_back(s, "fail over and back", move, move_back)


def cut_logs(s: Stage, name: str, keep_length: bool) -> None:
    lengths: dict[pathlib.Path, int] = {}

    def measure(s: Stage, nodes: list[int]) -> None:
        lengths.update({path: path.stat().st_size for n in nodes for path in s.net.data(n).glob("*.log")})

    def cut(s: Stage, nodes: list[int]) -> None:
        for path in (path for n in nodes for path in s.net.data(n).glob("*.log")):
            (path.parent / "ring.v1").write_bytes(bytes((path.parent / "ring.v1").stat().st_size))
            data = path.read_bytes()
            path.write_bytes(data[:lengths.get(path, 0)].ljust(len(data) * keep_length, b"\0"))
    go_back(s, name, measure, cut)


@scene
def shortened(s: Stage) -> None:
    """The log's files lose their ends."""
    cut_logs(s, "shorten the logs of", False)


@scene
def zeroed(s: Stage) -> None:
    """The ends of the log's files read as zeros."""
    cut_logs(s, "zero the ends of the logs of", True)
