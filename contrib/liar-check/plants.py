"""For each rule, a small fault to plant in the record. The rule must then find more cases broken than before."""

import contextlib
from typing import Any, Callable, Iterator

from judge import LISTED, Record
from members import Json

# A part of the record, one of its keys, and the false value.
Edit = tuple[Json, str, Any]


def calm_results(r: Record) -> Iterator[tuple[Json, str, Json]]:
    return ((call, item, result) for call, item, result in r.results() if result["status"] in LISTED and not r.excused(call))


def current_tallies(r: Record) -> Iterator[Json]:
    return (call for call in reversed(r.of["tally"]) if call["code"] == 200 and not call["page"]["stale"] and r.saved[call["item"]] and call["page"]["holders"])


def calm_calls(r: Record, kind: str) -> list[Json]:
    calls = [call for call in r.of[kind] if call["code"] == 200 and not r.excused(call)]
    return [call for call in calls if call["node"] == calls[0]["node"]]


def hide_an_item(r: Record) -> list[Edit]:
    hidden = next(item for _, item, _ in calm_results(r)
                  if len(r.owed[item]) >= 2 * r.need and not r.crisis(min(r.owed[item].values()), max(r.owed[item].values()) + 2 * r.epoch_s))
    return [(result, "count", 0) for _, item, result in r.results() if item == hidden]


def deny_once(r: Record) -> list[Edit]:
    first, item, entry = next(calm_results(r))
    return [next((result, "status", "not_popular") for call, other, result in calm_results(r)
                 if other == item and call["sent"] > first["at"] and result["counted_in"] == entry["counted_in"])]


PLANTS: dict[str, Callable[[Record], list[Edit]]] = {
    "listed_in_time": hide_an_item,
    "count_is_not_low": lambda r: [next((result, "count", 4) for call, item, result in calm_results(r)
                                        if result["count"] > 4 and sum(at < call["sent"] - 2 * r.epoch_s for at in r.saved[item].values()) > 5)],
    "count_is_not_high": lambda r: [next((result, "status", "popular") for _, item, result in calm_results(r) if item in r.framed and result["count"] < r.bar)],
    "shown_is_not_denied": deny_once,
    "tally_has_the_saved": lambda r: [next((call["page"], "holders", []) for call in current_tallies(r))],
    "tally_counts_once": lambda r: [next((call["page"], "holders", call["page"]["holders"] * 2) for call in current_tallies(r))],
    "epochs_go_forward": lambda r: [(page := calm_calls(r, "lookup")[-1]["page"], "epoch", page["epoch"] - 2)],
    "cut_off_is_stale": lambda r: [next((result, "status", "not_popular") for call, _, result in r.results() for cut in r.of["cut"]
                                        if call["node"] in cut["nodes"] and cut["at"] + 5 < call["sent"] and call["at"] < cut["until"])],
    "seldom_stale": lambda r: [(call["page"], "stale", True) for call in calm_calls(r, "lookup")[:9]],
    "mail_is_taken": lambda r: [(calm_calls(r, "post")[0], "code", 429)],
    "nothing_is_lost": lambda r: [next((call["page"], "holders", []) for call in current_tallies(r) if call["last"] and r.owed[call["item"]])],
    "nobody_dies": lambda r: [(r.of["stop"][0], "was_running", False)],
}


@contextlib.contextmanager
def planted(rule: str, r: Record) -> Iterator[None]:
    """If the record has no place for the fault, none is planted, and so none is caught."""
    edits: list[Edit] = []
    with contextlib.suppress(StopIteration):
        edits = PLANTS[rule](r)
    true = [dict(part) for part, _, _ in edits]
    for part, key, value in edits:
        part[key] = value
    yield
    for (part, _, _), was in zip(edits, true):
        part.clear()
        part.update(was)
