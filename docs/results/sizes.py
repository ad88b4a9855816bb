#!/usr/bin/env python3
"""Draws sizes.svg from one-machine.jsonl, both beside this file. No dependencies."""
import json
from math import log10
from pathlib import Path

HERE = Path(__file__).parent
WIDTH, HEIGHT, LEFT, TOP, GAP = 230, 160, 44, 30, 52
RED, GREY, BLUE = "#c0392b", "#999", "#2471a3"
# The commits that are drawn: the baseline, those on the way, and the latest at each size.
COLOURS = {
    "9e44b6b": RED,
    "ebeea3c": GREY, "704889a": GREY, "25d49b9": GREY, "595e95d": GREY, "c9b4981": GREY, "e984d4d": GREY,
    "6550d91": BLUE, "df4c7d0": BLUE, "f0d0734": BLUE, "b4f386b": BLUE,
}
# The commits and sizes that a later commit has run again.
SUPERSEDED = {("df4c7d0", 1000), ("f0d0734", 1000)}
FIRST_RUN = 23  # The lines before this one are an earlier series.
# A title, the ticks of a logarithmic axis, the target, and the figure.
PANELS = (
    ("time to flag, p99 (s)", (1, 10, 100), 5, lambda s: s["flag_s"]["p99"]),
    ("mean CPU (% of a core)", (1, 2, 4), 2, lambda s: s["cpu_percent"]["mean"]),
    ("mean kB/s received", (50, 100, 400), 100, lambda s: s["rx_kb_s"]["mean"]),
)


def label(x, y, words, anchor="middle"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'


def panel(left, title, ticks, target, value, runs):
    def x(nodes):
        return left + WIDTH * log10(nodes / 100) / log10(12)

    def y(v):
        return TOP + HEIGHT * (1 - log10(v / ticks[0]) / log10(ticks[-1] / ticks[0]))

    yield label(left + WIDTH / 2, TOP - 12, title)
    for v in ticks:
        yield f'<path d="M{left} {y(v):.0f}h{WIDTH}" stroke="#ddd"/>' + label(left - 5, y(v) + 4, v, "end")
    yield f'<path d="M{left} {y(target):.0f}h{WIDTH}" stroke="#888" stroke-dasharray="3"/>'
    for nodes in (125, 250, 500, 1000):
        yield label(x(nodes), TOP + HEIGHT + 16, nodes)
    for run in runs:
        s = run["summary"]
        colour = GREY if (run["commit"], s["nodes"]) in SUPERSEDED else COLOURS[run["commit"]]
        fill = "white" if any(s["violations"].values()) else colour
        yield f'<circle cx="{x(s["nodes"]):.0f}" cy="{y(value(s)):.0f}" r="3.5" stroke="{colour}" fill="{fill}"/>'


runs = [json.loads(line) for line in (HERE / "one-machine.jsonl").read_text().splitlines()[FIRST_RUN:]]
runs = [r for r in runs if "siege" in r["trace"] and "--rate" not in r["trace"] and r["commit"] in COLOURS]
parts = [
    '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 860 240" font-family="sans-serif" font-size="12">',
    '<rect width="860" height="240" fill="white"/>',
    label(430, 230, "nodes on one 32-core machine, under siege. Red: baseline. Blue: latest at that size. Grey: earlier. Hollow: promise broken. Dashed: target."),
]
for i, spec in enumerate(PANELS):
    parts += panel(LEFT + i * (WIDTH + GAP), *spec, runs)
(HERE / "sizes.svg").write_text("\n".join([*parts, "</svg>\n"]))
