#!/usr/bin/env python3
"""Prints the chances in docs/security.md and journal/listing.md. No dependencies."""
from math import ceil, comb, exp, lgamma

EPOCHS_A_YEAR = 365 * 288
# Peers, committee, jury, keepers, panels, hops and links, as genesis.Defaults and the overlay give them.
# A jury is whole committees, so it is a little larger than its 160 keepers at 1,000.
NETWORKS = ((1000, 21, 168, 160, 0, 1, 66), (400_000, 40, 320, 320, 86, 3, 102))
VOTES_LOST = 0.02  # on six lanes of one hop, with 37% of peers absent
CHECKED = 24  # reports of a long proof that each juror checks


def choose(n, k):
    return lgamma(n + 1) - lgamma(k + 1) - lgamma(n - k + 1)


def exactly(k, drawn, marked, n):
    if k > marked or drawn - k > n - marked:
        return 0
    return exp(choose(marked, k) + choose(n - marked, drawn - k) - choose(n, drawn))


def at_least(k, drawn, marked, n):
    return sum(exactly(i, drawn, marked, n) for i in range(k, drawn + 1))


def binomial(k, tries, p):
    return sum(exp(choose(tries, i)) * p**i * (1 - p) ** (tries - i) for i in range(k, tries + 1))


def captured(size, n, share=1 / 3):
    return at_least(size // 2 + 1, size, int(n * share), n)


def absent(n):
    """A third silent, and 5% of the rest down."""
    return n // 3 + (n - n // 3) // 20


def stalled(size, n):
    return at_least(size - size // 2, size, absent(n), n)


def stalled_with_loss(size, n):
    """As stalled, when each vote also has to get past the liars on its lanes."""
    return sum(
        exactly(gone, size, absent(n), n) * binomial(max(0, size - size // 2 - gone), size - gone, VOTES_LOST)
        for gone in range(size + 1)
    )


def padded(jury, n, false_share):
    """A proof with that share of false reports gets a majority."""
    majority, slips = jury // 2 + 1, (1 - false_share) ** CHECKED
    return sum(
        exactly(liars, jury, n // 3, n) * binomial(max(0, majority - liars), jury - liars, slips)
        for liars in range(jury + 1)
    )


def show(name, chance, draws=EPOCHS_A_YEAR):
    print(f"  {name:<44}{chance:>9.1e}{chance * draws:>10.1e}")


for n, committee, jury, keepers, panels, hops, links in NETWORKS:
    print(f"{n:,} peers{'once':>46} {'a year':>9}")
    show("jury or a panel captured", captured(jury, n) * (1 + panels))
    for share in (0.2, 0.25, 0.3, 0.38, 0.42):
        show(f"  with {share:.0%} lying", captured(jury, n, share) * (1 + panels))
    for share in (0.05, 0.1, 0.2) if not panels else ():
        show(f"proof {share:.0%} false certified", padded(jury, n, share))
    show("jury stalled", stalled(jury, n))
    show("  if 2% of votes are lost too", stalled_with_loss(jury, n))
    if panels:
        show("some panel stalled", stalled(jury, n) * panels)
    show("no live honest editor", at_least(committee, committee, absent(n), n))
    show("keepers captured (a roster)", captured(keepers, n), 1)
    show("keepers stalled (a roster)", stalled(keepers, n), 1)
    show("a committee captured", captured(committee, n), 1)
    show("a committee stalled", stalled(committee, n), 1)
    show("all six committees stalled", stalled(committee, n) ** 6, 1)
    show("a committee with nobody honest", at_least(committee, committee, absent(n), n), 1)
    show("every lane of a holder fails", (1 - (1 - absent(n) / n) ** (hops + 1)) ** committee, 1)
    show("a peer hears half its links or fewer", at_least(ceil(links / 2), links, absent(n), n), 1)
    print("  committees of other sizes: captured, stalled, and captured ones in the network")
    for size in sorted({committee, 40, 80, 160, 240, 320}):
        print(f"  {size:>8}{captured(size, n):>10.1e}{stalled(size, n):>10.1e}{captured(size, n) * (n // size):>10.1e}")


def cut_off(size, n, gone):
    """Each lane between two committees has an absent peer at one end or both."""
    return sum(exactly(k, size, gone, n) * exactly(size - k, size - k, gone - k, n - size) for k in range(size + 1))


def some(chance, draws):
    """Takes the draws as independent, which overstates it a little."""
    return 1 - (1 - chance) ** draws


n, committee = NETWORKS[0][:2]
committees = n // committee
pairs = committees * (committees - 1) // 2
print(f"{n:,} peers, where an item keeps its committees: one, and some in a roster version")
for name, chance, draws in (
    ("a committee captured", captured(committee, n), committees),
    ("a committee stalled", stalled(committee, n), committees),
    ("a committee with nobody honest", at_least(committee, committee, absent(n), n), committees),
    ("a pair with no honest lane", cut_off(committee, n, n // 3), pairs),
    ("  if 5% of the honest are down too", cut_off(committee, n, absent(n)), pairs),
):
    print(f"  {name:<44}{chance:>9.1e}{some(chance, draws):>10.1e}")

print(f"  {'six committees or more stalled':<53}{binomial(6, committees, stalled(committee, n)):>10.1e}")


def stalled_counts(n, size):
    """The exact chance of each number of stalled committees in a layout."""
    count, ways = n // size, {(0, 0): 1}
    for c in range(count):
        seats, more = (n - c + count - 1) // count, {}
        for (gone, k), w in ways.items():
            for g in range(min(seats, absent(n) - gone) + 1):
                key = (gone + g, k + (seats - g <= seats // 2))
                more[key] = more.get(key, 0) + w * comb(seats, g)
        ways = more
    return count, {k: w / comb(n, gone) for (gone, k), w in ways.items() if gone == absent(n)}


print("layouts in which over 1% of items, and over 0.1%, have only stalled committees, by attempts")
for n, size in ((48, 12), (100, 14), (200, 17), (400, 19), (1000, 21)):
    count, chances = stalled_counts(n, size)
    for attempts in (3, 4, 6):
        a = min(attempts, count)
        over = [sum(p for k, p in chances.items() if comb(k, a) > share * comb(count, a)) for share in (0.01, 0.001)]
        print(f"  {n:>5} peers, {attempts}{over[0]:>10.1e}{over[1]:>10.1e}")
