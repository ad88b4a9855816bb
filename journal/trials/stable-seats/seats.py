"""How much a version moves, and what liars gain, if members keep their seats. Run it with no arguments."""

import random
import statistics

MEMBERS, COMMITTEES, LIARS = 1000, 62, 333  # Members below LIARS lie.
VERSIONS = 18  # a day's, an hour apart, between two reseeds
RUNS = 200

Seats = list[int]  # each member's committee


def deal(dice: random.Random) -> Seats:
    seats = [member % COMMITTEES for member in range(MEMBERS)]
    dice.shuffle(seats)
    return seats


def leads(seats: Seats) -> list[int]:
    """By how many the liars outnumber the others, in each committee."""
    lead = [0] * COMMITTEES
    for member, committee in enumerate(seats):
        lead[committee] += 1 if member < LIARS else -1
    return lead


def rejoin(seats: Seats, member: int, swaps: int, dice: random.Random) -> None:
    """Sizes stay even, so a newcomer takes a drawn member's seat, and that one takes the empty seat. Further swaps mix the rest."""
    other = dice.randrange(MEMBERS)
    seats[member], seats[other] = seats[other], seats[member]
    mates = [mate for mate in range(MEMBERS) if seats[mate] == seats[member] and mate != member]
    for mate in dice.sample(mates, swaps):
        other = dice.randrange(MEMBERS)
        seats[mate], seats[other] = seats[other], seats[mate]


def day(rejoins: int, swaps: int | None, dice: random.Random) -> tuple[float, float]:
    """The share of members that a version moves, and of committees that liars hold at the end. With no swaps, each version deals anew."""
    seats, moved = deal(dice), 0
    for _ in range(VERSIONS):
        before, lead = seats.copy(), leads(seats)
        if swaps is None:
            seats = deal(dice)
        else:
            for liar in sorted(range(LIARS), key=lambda liar: lead[before[liar]])[:rejoins]:  # those who are of least use
                rejoin(seats, liar, swaps, dice)
        moved += sum(was != now for was, now in zip(before, seats))
    return moved / VERSIONS / MEMBERS, sum(lead > 0 for lead in leads(seats)) / COMMITTEES


def main() -> None:
    dice = random.Random(1)
    for rejoins in 10, 100:
        for swaps in None, 0, 4, 8:
            moved, held = zip(*(day(rejoins, swaps, dice) for _ in range(RUNS)))
            print(f"{rejoins} rejoin, {swaps} swaps: {statistics.mean(moved):.1%} move, {statistics.mean(held):.1%} are held")


if __name__ == "__main__":
    main()
