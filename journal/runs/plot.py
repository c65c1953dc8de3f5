"""Draws the plot of journal/benchmarks-of-release-0-1.md from records that `testbed scenario --record` wrote.

python3 journal/runs/plot.py journal/runs/{spark,even,calm-and-pause}.jsonl > journal/runs/nights.svg

A night and a contender are taken from the first file that has them.
"""

import json
import sys
from statistics import median

NIGHTS = {
    "calm": "A calm night",
    "slow-in": "One link slow inbound",
    "slow-both": "One link slow both ways",
    "late": "One link slows midway",
}
CONTENDERS = {
    "lazy": ("lazyjoin", "#1d6fd1"),
    "even": ("an even hash split", "#8b929b"),
    "spark-evicting": ("Spark's best setting; pale is a second copy, added", "#e07b26"),
}
WIDTH, LEFT, RIGHT, TOP, BAR, GAP = 760, 170, 70, 62, 15, 12
TICK_SECONDS = 60


def read(paths):
    runs = {}
    for path in reversed(paths):
        found = {}
        with open(path) as lines:
            for run in map(json.loads, lines):
                found.setdefault((run.get("scenario") or run["night"], run["contender"]), []).append(run["figures"])
        runs.update(found)
    return runs


def whole_seconds(figures):
    return figures["seconds_with_copy"] or figures["seconds"]


def text(x, y, words, extra=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {extra}>{words}</text>'


def rect(x, y, width, height, colour, opacity=1):
    place = f'x="{x:.1f}" y="{y}" width="{width:.1f}" height="{height}"'
    return f'<rect {place} fill="{colour}" opacity="{opacity}"/>'


def bar(runs, y, colour, scale):
    seconds = [whole_seconds(run) for run in runs]
    measured = median(run["seconds"] for run in runs)
    end, worst_end = LEFT + median(seconds) * scale, LEFT + max(seconds) * scale
    yield rect(LEFT, y, end - LEFT, BAR - 2, colour, 0.4)
    yield rect(LEFT, y, measured * scale, BAR - 2, colour)
    yield rect(end, y + BAR // 2 - 1, worst_end - end, 1, "#222")
    yield rect(worst_end, y + 2, 1.2, BAR - 6, "#222")
    yield text(worst_end + 6, y + BAR - 4, f"{median(seconds):.0f} / {max(seconds):.0f}")


def draw(runs):
    longest = max(whole_seconds(run) for alike in runs.values() for run in alike)
    scale = (WIDTH - LEFT - RIGHT) / longest
    pitch = len(CONTENDERS) * BAR + GAP
    bottom = TOP + len(NIGHTS) * pitch - GAP
    style = 'font-family="sans-serif" font-size="12" fill="#222"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{bottom + 26}" {style}>'
    yield rect(0, 0, WIDTH, bottom + 26, "#fff")
    title = "Seconds to join 5 GB on 20 workers. The median and the worst of three runs."
    yield text(12, 20, title, 'font-size="14" font-weight="bold"')

    x = LEFT
    for name, colour in CONTENDERS.values():
        yield rect(x, 34, 11, 11, colour)
        yield text(x + 16, 44, name)
        x += 40 + 6.2 * len(name)
    for seconds in range(0, int(longest), TICK_SECONDS):
        yield rect(LEFT + seconds * scale, TOP - 4, 1, bottom - TOP + 8, "#e3e5e8")
        yield text(LEFT + seconds * scale, bottom + 18, seconds, 'text-anchor="middle"')

    for row, (night, about) in enumerate(NIGHTS.items()):
        y = TOP + row * pitch
        yield text(LEFT - 10, y + 1.75 * BAR, about, 'text-anchor="end"')
        for place, (contender, (_, colour)) in enumerate(CONTENDERS.items()):
            yield from bar(runs[night, contender], y + place * BAR, colour, scale)
    yield "</svg>"


if __name__ == "__main__":
    print("\n".join(draw(read(sys.argv[1:]))))
