"""Notes how busy a machine of a shared run is and what its nodes cost, and adds all machines' notes up by role."""

import json
import time
from collections import defaultdict
from itertools import count, pairwise
from pathlib import Path
from statistics import median
from typing import Any

import measure

# The lab's epochs are a whole number of these, so one jury sits from each note to the next.
EVERY_S = 10
# No process has so high a number, so a machine's can be set before it.
PIDS = 10**8

Note = dict[str, Any]


def machine_ticks() -> Note:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"idle": idle + iowait, "stolen": steal, "all": user + nice + system + idle + iowait + irq + softirq + steal}


def record(lab: int, machine: int, begins_in_s: float, path: Path) -> None:
    """Returns when the lab has ended. The trace began in the past for a machine that resumes."""
    zero = time.monotonic() + begins_in_s
    for t in count(max(0, int(-begins_in_s) // EVERY_S * EVERY_S), EVERY_S):
        if zero + t < time.monotonic():
            continue
        time.sleep(max(0, zero + t - time.monotonic()))
        try:
            note = {"t": t, "machine": machine, "ticks": machine_ticks(), "readings": measure.read_all(lab)}
        except OSError:
            return
        with path.open("a") as notes:
            print(json.dumps(note, default=vars), file=notes)


def readings(notes: dict[int, Note]) -> dict[int, measure.Reading]:
    return {machine * PIDS + int(pid): measure.Reading(**r) for machine, note in notes.items() for pid, r in note["readings"].items()}


def describe_machines(before: dict[int, Note], after: dict[int, Note]) -> str:
    spans = [{name: n - before[m]["ticks"][name] for name, n in note["ticks"].items()} for m, note in after.items() if m in before]
    busy, stolen = [100 - 100 * s["idle"] / s["all"] for s in spans], [100 * s["stolen"] / s["all"] for s in spans]
    return f"machines busy {median(busy):.0f}%, at most {max(busy):.0f}; stolen {median(stolen):.0f}%, at most {max(stolen):.0f}"


def describe(paths: list[Path]) -> None:
    by_time: dict[int, dict[int, Note]] = defaultdict(dict)
    for path in paths:
        for line in path.read_text().splitlines(keepends=True):
            if line.endswith("\n"):  # A loss of power may cut the last one short.
                note = json.loads(line)
                by_time[note["t"]][note["machine"]] = note
    for began, ended in pairwise(sorted(by_time)):
        before, after = readings(by_time[began]), readings(by_time[ended])
        if any(r.status and key in before for key, r in after.items()):
            measure.name_jurors(before, after)
            parts = describe_machines(by_time[began], by_time[ended]), measure.describe_roles(before, after), measure.describe_strain(after)
            print(f"{began} to {ended} s:", "; ".join(parts))
