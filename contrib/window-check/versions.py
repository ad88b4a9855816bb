"""Scenes in which campaigns straddle roster versions, while nodes fail."""

import contextlib
import signal
import time

from network import until
from scenes import Stage, scene


def straddle(s: Stage) -> None:
    """Wait for the next version. Campaigns have all but one of their copies before it, and the last in its first epoch."""
    version, need = s.version(), s.mail.record.need
    holders = [s.dice.sample(s.mail.relays, need) for _ in range(30)]
    campaigns = [s.mail.campaign(nodes[1:]) for nodes in holders]
    until("a version begins", lambda: s.version() > version, 120, 0.5)
    for c, nodes in zip(campaigns, holders):
        s.mail.add_copy(c, nodes[0], s.net.epoch_s)


@scene
def handovers(s: Stage) -> None:
    """Versions follow each other closely. As each begins, a third are killed, cut off, paused, unplugged or wiped."""
    s.restart_authorities("1s")
    straddle(s)
    straddle(s)
    with s.fault("kill", s.third()) as nodes:
        time.sleep(s.dice.uniform(0, 3))
        s.net.stop(*nodes)
        s.net.run(*nodes)
    straddle(s)
    with s.cut(s.third()):
        straddle(s)
    straddle(s)
    with s.fault("power cut", s.third()) as nodes:
        s.net.unplug(*nodes)
        s.net.run(*nodes)
    straddle(s)
    s.wipe(s.third())
    straddle(s)
    with s.fault("pause", s.third()) as nodes:
        s.net.send(signal.SIGSTOP, *nodes)
        s.wait(1.2)
        s.net.send(signal.SIGCONT, *nodes)
    s.restart_authorities("24h")
    s.wait(4)
    s.net.say(f"version {s.version()}")
    s.mail.recover()


def fail_at_two_versions(s: Stage) -> None:
    s.restart_authorities("1s")
    straddle(s)
    with s.fault("power cut", s.third()) as nodes:
        s.net.unplug(*nodes)
        s.net.run(*nodes)
    straddle(s)
    s.wipe(s.third())
    s.wait(2.5)


@scene
def hung_handover(s: Stage) -> None:
    """A third lose power as a version begins, and a third their disks at the next. All disks then hang over the start of a third."""
    fail_at_two_versions(s)
    with s.fault("hang the disks of", s.net.nodes) as nodes, contextlib.ExitStack() as frozen:
        for n in nodes:
            s.net.shell(f"fsfreeze --freeze d{n}")
            frozen.callback(s.net.shell, f"fsfreeze --unfreeze d{n}")
        s.restart_authorities("24h")
        s.wait(8)
    s.mail.recover(150)


@scene
def wiped_handover(s: Stage) -> None:
    """A third lose power as a version begins, and a third their disks at the next. All are then paused over the start of a third."""
    fail_at_two_versions(s)
    with s.fault("pause", s.net.nodes) as nodes:
        s.net.send(signal.SIGSTOP, *nodes)
        s.restart_authorities("24h")
        s.wait(5)
        s.net.send(signal.SIGCONT, *nodes)
    s.mail.recover(150)
    s.net.say(f"version {s.version()}")


@scene
def former_committee(s: Stage) -> None:
    """A third lose their disks as a version begins. They include most of one committee of the version before."""
    s.restart_authorities("1s")
    straddle(s)
    committee = sorted(s.mail.record.node_of[peer] for peer in s.net.call(0, f"/v1/items/{1:040}/tally")[1]["committee"])
    straddle(s)
    most, others = committee[:len(committee) // 2 + 1], [n for n in s.net.nodes if n not in committee]
    s.wipe(sorted((most + others)[:len(s.net.nodes) // 3]))
    s.restart_authorities("24h")
    s.wait(4)
    s.net.say(f"version {s.version()}")
    s.mail.recover(60)
