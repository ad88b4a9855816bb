"""A small record with a lie for each rule, which that rule must catch."""

import copy
import dataclasses
import math

import rules
from network import Json
from record import Answer, Campaign, Copy, Record

ITEM = "planted"


def planted(record: Record) -> dict[str, Record]:
    """Each lie is about one campaign, which `need` + 2 relays saved in the first epoch."""
    zero, late = record.start, record.start + max(2 * record.epoch_s, rules.SPREAD_S) + 1
    relays = list(range(record.need + 2))
    base = Record(zero, record.epoch_s, record.need, record.windowed, node_of={n: n for n in relays})
    base.campaigns[ITEM] = Campaign(ITEM, {n: Copy(zero - 1, zero, zero, 1) for n in relays})

    def lookup(at: float, result: Json, about: str = ITEM, epoch: int = 1, final: bool = False) -> Answer:
        return Answer(0, at, at, 200, {"epoch": epoch, "stale": False, "results": [result]}, [about], final)

    def tally(holders: list[int], final: bool = False) -> Answer:
        return Answer(0, late, late, 200, {"stale": False, "holders": holders, "count": len(holders), "tally_epoch": 1}, [ITEM], final)

    def listed(count: int) -> Json:
        return {"status": "popular", "count": count, "counted_in": 1}

    def with_lookups(*answers: Answer) -> Record:
        return dataclasses.replace(base, lookups=list(answers))

    denied, shown = {"status": "not_popular"}, lookup(zero, listed(len(relays)))
    unsaved = copy.deepcopy(base)
    unsaved.campaigns[ITEM].copies[0].saved = None
    return {
        rules.RARE: with_lookups(lookup(zero, listed(record.need), about="rare")),
        rules.NOT_HIGH: with_lookups(lookup(zero, listed(len(relays) + 1))),
        rules.NOT_LOW: with_lookups(lookup(late, listed(math.ceil(0.75 * len(relays)) - 1))),
        rules.IN_TIME: with_lookups(lookup(late, denied)),
        rules.LISTED_AT_LAST: with_lookups(lookup(late, denied, final=True)),
        rules.LISTED_AGAIN: dataclasses.replace(base, again={ITEM: 0}),
        rules.ONCE: dataclasses.replace(base, tallies=[tally([*relays, 0])]),
        rules.SAVED: dataclasses.replace(base, tallies=[tally(relays[1:])]),
        rules.TALLIED_AT_LAST: dataclasses.replace(unsaved, tallies=[tally(relays[1:], final=True)]),
        rules.EPOCHS: with_lookups(lookup(late, denied, "rare", epoch=2), lookup(late + 1, denied, "rare", epoch=1)),
        rules.CUT_OFF: dataclasses.replace(with_lookups(lookup(late, denied, "rare")), isolated=[(0, zero, late + 1)]),
        rules.UNDENIED: with_lookups(shown, lookup(zero + 1, denied)),
        rules.REMEMBERED: with_lookups(shown, lookup(late, denied)),
        rules.CURRENT: with_lookups(lookup(late, {"status": "stale"}, final=True)),
        rules.CHECKS_COUNTED: dataclasses.replace(base, checks={ITEM: 0}),
        rules.ALIVE: dataclasses.replace(base, died=["n0"]),
    }


def missed(record: Record) -> list[str]:
    return [rule for rule, lie in planted(record).items() if not rules.Verdict(lie).broken[rule]]
