"""What befalls the honest members. The acts that are named on the command line follow each other on one network."""

import math
import pathlib
import random
import signal
import time

from members import Members
from relays import Relays

FINER_ATTACKS = ("drop deflate inflate replay equivocate garbage phantom preempt stall spoil whisper tease vouch smuggle muffle snub dawdle "
                 "throttle urge usurp pad creep").split()


class Acts:
    def __init__(self, net: Members, relays: Relays, dice: random.Random, programs: pathlib.Path) -> None:
        self.net, self.relays, self.dice, self.programs = net, relays, dice, programs

    def few(self) -> list[int]:
        """As many as may be out beside the liars, with every promise still due."""
        return self.dice.sample(self.net.honest, math.ceil(len(self.net.processes) / 20))

    def many(self) -> list[int]:
        return self.dice.sample(self.net.honest, len(self.net.honest) // 3)

    def attacks(self) -> None:
        """The liars begin six finer attacks, which last to the end."""
        names = self.dice.sample(FINER_ATTACKS, 6)
        self.net.say(f"attacks: {' '.join(names)}")
        for name in names:
            self.net.attack(name)

    def fail_in_turn(self, victims: list[list[int]], rest_s: float) -> None:
        net, dice = self.net, self.dice
        net.back_up(victims[0])
        faults = [lambda: net.kill(victims[0], dice.uniform(0, 8), "old"), lambda: net.kill(victims[1], dice.uniform(0, 8), "empty"),
                  lambda: net.kill(victims[2], dice.uniform(0, 12)), lambda: net.pause(victims[3], dice.uniform(2, 12)),
                  lambda: net.cut(victims[4], dice.uniform(8, 25))]
        for fault in dice.sample(faults, len(faults)):
            time.sleep(rest_s)
            fault()
        time.sleep(rest_s)

    def small_faults(self) -> None:
        """A twentieth of the members are restored, wiped, killed, paused and cut off, in turn."""
        self.fail_in_turn([self.few() for _ in range(5)], 11)

    def large_faults(self) -> None:
        """The same befalls a third of the honest. That excuses deadlines, and no wrong answer."""
        self.fail_in_turn([self.many() for _ in range(5)], 15)

    def blackout(self) -> None:
        """All honest members are killed at once."""
        self.net.kill(list(self.net.honest), 5)
        time.sleep(50)

    def rosters(self) -> None:
        """A version admits a newcomer, and a few are wiped as it begins. A few are cut off over the start of the next."""
        net, newcomer = self.net, len(self.net.processes)
        net.amend("--join", net.make_key(newcomer))
        net.tallyfold("install", "--dir", f"n{newcomer}", "a0")
        with net.out("join", [newcomer]):
            net.start([newcomer])
            net.await_version()
        self.relays.serve(newcomer)
        net.kill(self.few()[1:], 2, "empty")
        net.honest.append(newcomer)
        time.sleep(12)
        net.amend()
        time.sleep(3 * net.epoch_s)
        net.cut(self.few(), 1.5 * net.epoch_s)
        net.await_version()
        time.sleep(20)

    def upgrade(self) -> None:
        """Each member, liars too, is stopped and given today's program, one a second. The authorities then require its protocol."""
        net, order = self.net, self.dice.sample(list(self.net.processes), len(self.net.processes))
        net.programs = self.programs
        with net.out("upgrade", order):
            for n in order:
                net.stop([n], signal.SIGTERM)
                net.start([n])
                time.sleep(1)
        time.sleep(20)
        net.amend("--protocol", "8")
        net.await_version()


ACTS = "attacks", "small_faults", "large_faults", "blackout", "rosters", "upgrade"
