#!/usr/bin/env python3
"""Draws liars-curve.svg from liars-curve.jsonl, both beside this file. No dependencies."""
import json
from pathlib import Path

HERE = Path(__file__).parent
WIDTH, HEIGHT, LEFT, TOP, GAP = 230, 160, 40, 30, 52
SERIES = (
    ("curve-", "#c0392b", "every attack, real processes"),
    ("sim-curve-", "#e59866", "every attack, simulated"),
    ("sim-silent-", "#2471a3", "silent, and 5% of the honest down, simulated"),
)


def listed(s):
    kept = s["checked"]["listed"] - s["violations"]["listed"]
    return 100 * (kept + s["apart"]["listed"]) / (s["checked"]["listed"] + s["apart"]["items"])


PANELS = (
    ("popular items listed (%)", 100, listed),
    ("time spent stale (%)", 100, lambda s: 100 * s["stale_share"]),
    ("false entries", 2400, lambda s: s["violations"]["not_listed"]),
)


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(left, title, top, value, runs):
    def x(share):
        return left + WIDTH * share / 0.5

    def y(v):
        return TOP + HEIGHT * (1 - v / top)

    yield text(left + WIDTH / 2, TOP - 12, title)
    for v in (0, top // 2, top):
        yield f'<path d="M{left} {y(v):.0f}h{WIDTH}" stroke="#ddd"/>' + text(left - 5, y(v) + 4, v, "end")
    for percent in range(0, 51, 10):
        yield text(x(percent / 100), TOP + HEIGHT + 16, f"{percent}%")
    yield f'<path d="M{x(1 / 3):.0f} {TOP}v{HEIGHT}" stroke="#888" stroke-dasharray="3"/>'
    for prefix, colour, _ in reversed(SERIES):
        summaries = (r["summary"] for r in runs if r["name"].startswith(prefix))
        points = sorted((round(x(s["liars"] / s["nodes"])), round(y(value(s)))) for s in summaries)
        yield f'<polyline fill="none" stroke="{colour}" points="{" ".join(f"{a},{b}" for a, b in points)}"/>'
        yield "".join(f'<circle cx="{a}" cy="{b}" r="2.5" fill="{colour}"/>' for a, b in points)


runs = [json.loads(line) for line in (HERE / "liars-curve.jsonl").read_text().splitlines()]
parts = [
    '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 860 256" font-family="sans-serif" font-size="12">',
    '<rect width="860" height="256" fill="white"/>',
    text(430, TOP + HEIGHT + 34, "share of 200 peers that lie; the dashed line is a third"),
]
for i, ((title, top, value), (_, colour, name)) in enumerate(zip(PANELS, SERIES)):
    left = LEFT + i * (WIDTH + GAP)
    parts += [*panel(left, title, top, value, runs), text(left + WIDTH / 2, 246, "● " + name, colour=colour)]
(HERE / "liars-curve.svg").write_text("\n".join([*parts, "</svg>\n"]))
