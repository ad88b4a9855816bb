"""The faults. Each scene is played on a new network, under mail."""

import contextlib
import dataclasses
import pathlib
import random
import shutil
import signal
import subprocess
import time
from typing import Callable, Iterator

from clients import Clients
from network import AUTHORITIES, Network, until


@dataclasses.dataclass
class Stage:
    net: Network
    mail: Clients
    dice: random.Random
    program: pathlib.Path

    def some(self, count: int) -> list[int]:
        return sorted(self.dice.sample(self.mail.relays, count))

    def third(self) -> list[int]:
        return self.some(len(self.mail.relays) // 3)

    def wait(self, epochs: float) -> None:
        time.sleep(epochs * self.net.epoch_s)

    @contextlib.contextmanager
    def fault(self, name: str, nodes: list[int]) -> Iterator[list[int]]:
        began, many = time.time(), 3 * len(nodes) > len(self.mail.relays)
        self.net.say(f"epoch {self.net.epoch(began):.1f}: {name} {nodes}")
        yield nodes
        if many:
            self.mail.record.outages.append((began, time.time()))

    @contextlib.contextmanager
    def cut(self, nodes: list[int]) -> Iterator[None]:
        with self.fault("cut off", nodes):
            name, began = self.net.cut(nodes), time.time()
            yield
            if 3 * len(nodes) <= len(self.mail.relays):
                self.mail.record.isolated += [(n, began, time.time()) for n in nodes]
            self.net.heal(name)

    def wipe(self, nodes: list[int], away_s: float = 0) -> None:
        with self.fault("wipe", nodes):
            self.net.unplug(*nodes)
            for n in nodes:
                shutil.rmtree(self.net.data(n))
                self.mail.lose_disk(n)
            time.sleep(away_s)
            self.net.run(*nodes)

    def version(self) -> int:
        return max(int(self.net.status(n).get("roster_version", 0)) for n in self.net.up())

    def join(self) -> None:
        n = self.net.join()
        until("the newcomer is a member", lambda: (s := self.net.status(n)) and not s.get("follower") and not s.get("not_counted"), 300, 1)
        self.mail.serve(n)
        self.net.say(f"epoch {self.net.epoch(time.time()):.1f}: {n} has joined, in version {self.version()}")

    def restart_authorities(self, reseed: str) -> None:
        for a in range(AUTHORITIES):
            self.net.end(f"a{a}", signal.SIGTERM)
            self.net.set(f"a{a}/authority.toml", "reseed", f"'{reseed}'")
            self.net.spawn(f"a{a}", "authority", "run")


SCENES: dict[str, Callable[[Stage], None]] = {}


def scene(play: Callable[[Stage], None]) -> Callable[[Stage], None]:
    SCENES[play.__name__] = play
    return play


@scene
def outages(s: Stage) -> None:
    """Kills, pauses, cuts and power cuts, of a third and of all."""
    with s.fault("kill", s.third()) as nodes:
        s.net.stop(*nodes)
        s.wait(1.5)
        s.net.run(*nodes)
    with s.fault("pause", s.third()) as nodes:
        s.net.send(signal.SIGSTOP, *nodes)
        s.wait(1.2)
        s.net.send(signal.SIGCONT, *nodes)
    for nodes, epochs in (s.third(), 5), (s.some(len(s.net.nodes) // 2), 3):
        with s.cut(nodes):
            s.wait(epochs)
        s.mail.recover()
    for nodes in s.third(), s.net.nodes:
        with s.fault("power cut", nodes):
            s.net.unplug(*nodes)
            for n in nodes if nodes is s.net.nodes else []:  # As the manual asks after a general reboot.
                s.net.set(f"n{n}/node.toml", "trust_disk", "true")
            s.net.run(*nodes)
        s.mail.recover()
    for n in s.net.nodes:  # That was for one start. Later scenes must not have it.
        s.net.set(f"n{n}/node.toml", "trust_disk", "false")


@scene
def disks(s: Stage) -> None:
    """A third lose their disks, another third go back to a backup, and then all lose theirs in turn."""
    with s.fault("back up", s.third()) as old:
        s.net.stop(*old, how=signal.SIGTERM)
        for n in old:
            s.net.back_up(n)
        s.net.run(*old)
    s.wait(1)
    s.wipe(s.third())
    s.mail.recover()
    with s.fault("restore", old):
        s.net.stop(*old)
        for n in old:
            s.net.restore(n)
            s.mail.lose_disk(n)
        s.net.run(*old)
    s.mail.recover()
    step = len(s.net.nodes) // 3
    for first in range(0, len(s.net.nodes), step):
        s.wipe(s.net.nodes[first:first + step])
        s.mail.recover()


def wipe_committee(s: Stage, away_s: float) -> None:
    c = s.mail.campaign([0])
    s.wait(2)
    committee = s.net.call(0, f"/v1/reports/{c.fingerprint}?epoch={c.copies[0].epoch}")[1]["committee"]
    s.wipe(sorted(s.mail.record.node_of[peer] for peer in committee), away_s)
    s.mail.recover()


@scene
def committee(s: Stage) -> None:
    """A whole committee loses its disks, and is back at once."""
    wipe_committee(s, 0)


@scene
def slow_committee(s: Stage) -> None:
    """A whole committee loses its disks, and is back after half a minute."""
    wipe_committee(s, 30)


@scene
def committees(s: Stage) -> None:
    """Each committee in turn loses its disks, once the last is ready."""
    pages = [s.net.call(0, f"/v1/items/{i:040}/tally")[1] for i in range(30)]
    for committee in sorted({tuple(page["committee"]) for page in pages}):
        s.wipe(sorted(s.mail.record.node_of[peer] for peer in committee))
        s.mail.recover()


@scene
def files(s: Stage) -> None:
    """A third at a time find a file of their data missing, cut short or changed."""
    def remove(path: pathlib.Path) -> None:
        path.unlink()

    def flip(path: pathlib.Path) -> None:
        data = bytearray(path.read_bytes())
        for _ in range(3 * bool(data)):
            data[s.dice.randrange(len(data))] ^= 0x10
        path.write_bytes(data)

    def shorten(path: pathlib.Path) -> None:
        path.write_bytes(path.read_bytes()[:path.stat().st_size // 2])

    s.wait(3)
    for pattern in "reports-*", "index-*", "labels-*", "*.v5.log", "ring.v1":
        for damage in remove, shorten, flip:
            with s.fault(f"{damage.__name__} {pattern} at", s.third()) as nodes:
                s.net.stop(*nodes, how=s.dice.choice([signal.SIGKILL, signal.SIGTERM]))
                for n in nodes:
                    for path in s.net.data(n).glob(pattern):
                        damage(path)
                    s.mail.lose_disk(n)
                s.net.run(*nodes)
            s.mail.recover(40)


@scene
def full(s: Stage) -> None:
    """The disks of a third fill up, and then those of all. The operator frees space and restarts, as the error says."""
    for nodes in s.third(), s.net.nodes:
        with s.fault("fill the disks of", nodes):
            for n in nodes:
                subprocess.run(["dd", "if=/dev/zero", f"of=d{n}/filler", "bs=64k"], cwd=s.net.folder, capture_output=True)
            s.wait(3)
            s.net.say(f"   /v1/ready answers {[s.net.call(n, '/v1/ready')[0] for n in nodes]}")
            s.net.stop(*nodes, how=signal.SIGTERM)
            for n in nodes:
                (s.net.folder / f"d{n}/filler").unlink()
            s.net.run(*nodes)
        s.mail.recover()


@scene
def rosters(s: Stage) -> None:
    """Versions follow each other, with new seeds and members, while nodes are cut off, down and wiped."""
    s.restart_authorities("40s")
    with s.cut(s.third()):
        s.join()
    with s.fault("power cut", s.third()) as nodes:
        s.net.unplug(*nodes)
        s.wait(7)
        s.net.run(*nodes)
    s.mail.recover()
    s.wipe(s.third())
    s.join()
    s.restart_authorities("24h")
    s.wait(6)
    s.net.say(f"version {s.version()}")
    s.mail.recover()


@scene
def departures(s: Stage) -> None:
    """One member changes its key and another leaves. The scene lasts until both keys have retired."""
    changes, leaves = s.some(2)
    s.mail.relays.remove(leaves)
    s.mail.record.left.append(leaves)
    s.wait(9)
    s.net.say(s.net.command("rekey", "--dir", f"n{changes}", via=changes))
    s.net.say(s.net.command("leave", "--dir", f"n{leaves}", via=leaves))
    s.wait(6)
    s.net.stop(leaves, how=signal.SIGTERM)
    s.mail.record.node_of[s.net.status(changes)["peer"]] = changes
    s.wait(12)
    s.mail.recover()


def upgrade(s: Stage, nodes: list[int]) -> None:
    s.net.program = s.program
    for n in nodes:
        s.mail.record.upgraded[n] = time.time()
        if not s.mail.record.windowed:
            s.net.set(f"n{n}/node.toml", "trust_anyone", "true")
    s.net.run(*nodes)


@scene
def rolling_upgrade(s: Stage) -> None:
    """One node after another is upgraded, over several epochs, and after a roster change. All take mail meanwhile."""
    if s.mail.record.windowed:
        s.join()
    with s.fault("upgrade in turn", s.net.up()) as nodes:
        for n in nodes:
            s.net.stop(n, how=signal.SIGTERM)
            upgrade(s, [n])
            s.wait(6 / len(nodes))
    s.restart_authorities("24h")
    s.mail.recover()


@scene
def killed_upgrade(s: Stage) -> None:
    """Each node is alone for a while, so that it has the only copy of some mail. It then loses power again and again as it imports."""
    with s.fault("part, and upgrade", s.net.up()) as nodes:
        cuts = [s.net.cut([n]) for n in nodes]
        time.sleep(6)
        for n in nodes:
            s.net.call(n, "/v1/observations", {"observations": [{"fingerprint": s.dice.randbytes(20).hex()} for _ in range(3000)]})
        time.sleep(2)
        s.net.stop(*nodes)
        kills = 0
        for n in nodes:
            for delay_s in (s.dice.uniform(0.015, 0.02) * 1.3**k for k in range(20)):
                upgrade(s, [n])
                time.sleep(delay_s)
                if s.dice.random() < 0.5:
                    s.net.stop(n)
                else:
                    s.net.unplug(n)
                kills += 1
                if "is now on shelves" in (s.net.folder / f"n{n}.log").read_text():
                    break
        s.net.say(f"   {kills} kills")
        upgrade(s, nodes)
        for name in cuts:
            s.net.heal(name)
    s.mail.recover()


@scene
def outgrown_upgrade(s: Stage) -> None:
    """A vote for more mail makes the release shorten its window to a minute. The upgrade comes after reports have expired."""
    for a in range(AUTHORITIES):
        s.net.command("authority", "vote", "size", "daily_mail=90000000", "--dir", f"a{a}")
    until("the window shrinks", lambda: s.net.status(0)["window_seconds"] < 120, 200, 1)
    s.wait(24)
    with s.fault("upgrade", s.net.nodes) as nodes:
        s.net.stop(*nodes, how=signal.SIGTERM)
        upgrade(s, nodes)
    s.mail.recover(30)
    s.net.say(f"the window is {s.net.status(0)['window_seconds']} s")
