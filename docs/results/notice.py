#!/usr/bin/env python3
"""How many more peers a lying third needs for a majority of its best jury, given notice.

Juries are taken as independent draws from the roster, with the default sizes and epochs.
Each figure is a median: half of all seeds give the liars a jury at least that good.
"""
from math import comb

SIZES = [(1_000, 160, 1), (10_000, 221, 3), (100_000, 283, 6), (400_000, 320, 8)]  # peers, jury size, juries
SPANS = [("an epoch", 1), ("a day", 288), ("a week", 2016), ("a year", 105_120)]  # in epochs


def lacking(peers, size, juries):
    liars, all_juries, fewer = peers // 3, comb(peers, size), 0
    for seats in range(size + 1):
        fewer += comb(liars, seats) * comb(peers - liars, size - seats)
        if (fewer / all_juries) ** juries >= 0.5:
            return size // 2 + 1 - seats


for peers, size, juries in SIZES:
    spans = ", ".join(f"{name} {lacking(peers, size, juries * epochs)}" for name, epochs in SPANS)
    print(f"{peers} peers, majority {size // 2 + 1}: {spans}")
