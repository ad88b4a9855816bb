#!/usr/bin/env python3
"""Draws scale.svg from scale.jsonl, both beside this file, and prints the table of journal/large.md. No dependencies."""
import json
from math import log10
from pathlib import Path

HERE = Path(__file__).parent
WIDTH, HEIGHT, LEFT, TOP, GAP = 230, 170, 48, 30, 60
RED, GREY, BLUE = "#c0392b", "#777", "#2471a3"
SIZES = (1000, 10_000, 100_000, 400_000)
ROLES = (("ordinary", BLUE), ("juror", GREY), ("proposer", RED))
RUNS = [json.loads(line) for line in (HERE / "scale.jsonl").read_text().splitlines()]


def series(workload, figure):
    return sorted((run["nodes"], figure(run)) for run in RUNS if run["workload"] == workload)


def flag_times():
    workloads = (("siege", BLUE), ("failures", GREY), ("junk", RED))
    return [(name, colour, series(name, lambda run: run["flag_s"]["p99"])) for name, colour in workloads]


def costs(key):
    return [(role, colour, series("siege", lambda run: run["costs"][role][key])) for role, colour in ROLES]


def label(x, y, words, anchor="middle", colour="black"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(left, title, ticks, lines):
    """Yields the elements of one plot, both of whose axes are logarithmic."""
    def x(nodes):
        return left + WIDTH * log10(nodes / SIZES[0]) / log10(SIZES[-1] / SIZES[0])

    def y(value):
        return TOP + HEIGHT * (1 - log10(value / ticks[0]) / log10(ticks[-1] / ticks[0]))

    yield label(left + WIDTH / 2, TOP - 14, title)
    for tick in ticks:
        yield f'<path d="M{left} {y(tick):.0f}h{WIDTH}" stroke="#ddd"/>'
        yield label(left - 6, y(tick) + 4, f"{tick:,}", "end")
    for nodes in SIZES:
        yield label(x(nodes), TOP + HEIGHT + 16, f"{nodes:,}")
    for i, (name, colour, points) in enumerate(lines):
        corners = " ".join(f"{x(nodes):.0f},{y(value):.0f}" for nodes, value in points)
        yield f'<polyline points="{corners}" fill="none" stroke="{colour}" stroke-width="2"/>'
        for nodes, value in points:
            yield f'<circle cx="{x(nodes):.0f}" cy="{y(value):.0f}" r="3" fill="{colour}"/>'
        yield label(left + 40 + 75 * i, TOP + HEIGHT + 36, name, colour=colour)


def draw():
    panels = (
        ("slowest time to flag (s)", (1, 3, 10, 30, 100), flag_times()),
        ("kB/s received, in siege", (30, 100, 300, 1000, 3000), costs("rx_kb_s")),
        ("% of a core, in siege", (1, 3, 10, 30, 100), costs("cpu_percent")),
    )
    size = f'width="{3 * (WIDTH + GAP) + 20}" height="{TOP + HEIGHT + 48}"'
    elements = [f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="11">']
    elements.append(f'<rect {size} fill="white"/>')
    for i, contents in enumerate(panels):
        elements += panel(LEFT + i * (WIDTH + GAP), *contents)
    (HERE / "scale.svg").write_text("\n".join(elements) + "\n</svg>\n")


def delays(d):
    unlisted = f", {d['unlisted']} unlisted" if d["unlisted"] else ""
    return f"{d['p50']}, {d['p99']} ({d['items']:,}{unlisted})"


def print_table():
    for run in RUNS:
        cells = [f"`{run['workload']}`", f"{run['nodes']:,}"]
        cells += [delays(run[key]) for key in ("flag_s", "flag_at_target_s", "from_proof_s")]
        for role in ("ordinary", "target", "juror", "proposer"):
            cost = run["costs"][role]
            cells.append(f"{cost['rx_kb_s']:,.0f}, {cost['cpu_percent']}")
        print("|", " | ".join(cells), "|")


draw()
print_table()
