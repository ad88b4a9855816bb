#!/usr/bin/env python3
"""Prints the chances of failure in docs/security.md. It needs only Python."""
import random
from collections import Counter
from math import comb, expm1, log1p

EPOCHS_A_YEAR = 365 * 288

# The default sizes: peers, members of a committee, jurors of a jury, juries, hops, and neighbours.
# A jury is made of whole committees, so at 1,000 peers it has 210 jurors and not 201. Each epoch has a stand-by jury too.
NETWORKS = [(1_000, 21, 210, 1, 1, 66), (400_000, 40, 360, 8, 3, 102)]
NARROW = {1_000: 105, 400_000: 0}  # the jurors of a narrow part, by peers
FIRST_PROPOSERS = 12
FALLBACKS = 5


def at_least(k, drawn, marked, n):
    """The chance that k or more of those drawn from n peers are among the marked."""
    ways = sum(comb(marked, i) * comb(n - marked, drawn - i) for i in range(k, drawn + 1))
    return ways / comb(n, drawn)


def absent(n):
    """A third are silent, and 5% of the rest are down."""
    return n // 3 + (n - n // 3) // 20


def captured(size, n, share=1 / 3):
    return at_least(size // 2 + 1, size, int(n * share), n)


def narrow_captured(n: int, share: float = 1 / 3, lacking: int = 0) -> float:
    size = NARROW[n]
    return at_least((3 * size + 4) // 5 - lacking, size, int(n * share), n) if size else 0.0


def stalled(size, n):
    return at_least(size - size // 2, size, absent(n), n)


def jury_stalled(size, n, committee, hops, neighbours, trials=1000):
    """The chance that under a majority of a jury are live, honest and connected. The others do not vote.

    It is exact in how many jurors are absent, and sampled in where they and the other absent peers sit.
    A juror's neighbours are its mates and others. With one hop those are the peers in its seat, who are the same for a juror of each committee.
    """
    dice, others, too_many = random.Random(1), neighbours - (committee - 1), neighbours // 2 + 1
    cut_off = [at_least(max(0, too_many - mates), others, absent(n), n) for mates in range(committee + 1)]

    def stalls(gone):
        away = set(dice.sample(range(size), gone))
        by_committee, by_seat = Counter(j // committee for j in away), Counter(j % committee for j in away)
        live = [j for j in range(size) if j not in away]
        if hops > 1:
            return sum(dice.random() >= cut_off[by_committee[j // committee]] for j in live) <= size // 2
        by_seat.update(j % committee for j in dice.sample(range(size, n), absent(n) - gone) if j < (others + 1) * committee)
        return sum(by_committee[j // committee] + by_seat[j % committee] < too_many for j in live) <= size // 2

    chance = stalled(size, n)
    for gone in range(size // 3, size - size // 2):
        exactly = comb(absent(n), gone) * comb(n - absent(n), size - gone) / comb(n, size)
        chance += exactly * sum(stalls(gone) for _ in range(trials)) / trials
    return chance


def some(chance, draws):
    """The chance that it happens at least once, if the draws are independent."""
    return -expm1(draws * log1p(-chance))


def no_path(size, n, gone):
    """The chance that each path between two adjacent committees has an absent peer at an end."""
    ways = sum(comb(size, k) * 2 ** (size - k) * comb(n - 2 * size, gone - size - k) for k in range(size + 1))
    return ways / comb(n, gone)


def stranded(size, n, hops):
    """The chance that liars hold a home, and are on every path from one holder to its honest members.

    A path has `hops` peers between its ends. Each is taken to lie independently. The twin, and short cuts to neighbours, are left out.
    """
    cut_off = 1 - (2 / 3) ** hops
    exactly = lambda liars: at_least(liars, size, n // 3, n) - at_least(liars + 1, size, n // 3, n)
    return sum(exactly(liars) * cut_off ** (size - liars) for liars in range(size // 2 + 1, size + 1))


def lacking(size, n, juries, epochs):
    """How many jurors a lying third lacks of a certificate in its best of so many epochs: the median."""
    lack = 0
    while some(min(0.5, (juries + 1) * at_least(size // 2 + 1 - lack, size, n // 3, n) + juries * narrow_captured(n, lacking=lack)), epochs) < 0.5:
        lack += 1
    return lack


def show(name, *chances):
    print(f"  {name:<50}" + "".join(f"{chance:>10.1e}" for chance in chances))


def show_yearly(name, chance):
    show(name, chance, chance * EPOCHS_A_YEAR)


for n, committee, jury, juries, hops, neighbours in NETWORKS:
    print(f"{n:,} peers: in an epoch, and in a year")
    for share in (1 / 3, 0.25, 0.3, 0.38):
        show_yearly(f"a jury is captured, if {share:.0%} lie", (juries + 1) * captured(jury, n, share) + juries * narrow_captured(n, share))
    show_yearly("a jury of 240 or more is", (juries + 1) * captured(max(jury, 240), n))
    stall = jury_stalled(jury, n, committee, hops, neighbours)
    show_yearly("a jury has no live, honest and connected majority", juries * stall)
    show_yearly("nor has the stand-by", juries * stall**2)
    show_yearly("none of its first proposers is live and honest", juries * at_least(FIRST_PROPOSERS, FIRST_PROPOSERS, absent(n), n))

    print("for a given one, and for some in a roster version")
    committees = n // committee
    for name, chance in [
        ("a committee is captured", captured(committee, n)),
        ("it has no live honest majority", stalled(committee, n)),
        ("it has no live honest member", at_least(committee, committee, absent(n), n)),
    ]:
        show(name, chance, some(chance, committees))
    # An item's fallbacks are consecutive. Given such a run, some home has no majority either.
    run = stalled(committee, n) ** FALLBACKS
    show("none of an item's committees has a majority", run * stalled(committee, n), some(run, committees))
    if hops == 1:
        chance = no_path(committee, n, absent(n))
        show("no path from a holder's committee to a home works", chance, some(chance, comb(committees, 2)))
    else:
        show("no path from a holder's committee to a home works", (1 - (1 - absent(n) / n) ** (hops + 1)) ** committee)
    chance = stranded(committee, n, hops)
    show("a holder is stranded from a home", chance, some(chance, (n - n // 3) * (committees - 1)))
    show("a peer hears under half of its neighbours", at_least(neighbours // 2 + 1, neighbours, absent(n), n))

    spans = [("an epoch", 1), ("a day", 288), ("a week", 7 * 288), ("a year", EPOCHS_A_YEAR)]
    print("jurors that liars lack, in the best jury of", ", ".join(f"{name}: {lacking(jury, n, juries, epochs)}" for name, epochs in spans))
