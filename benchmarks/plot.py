"""Draws the sweep from `compare.py --sections sweep --json FILE`."""

import json
from collections import defaultdict
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from options import parser, spell_size

own = parser(__doc__)
own.add_argument("runs", type=Path, help="compare.py's file")
own.add_argument("picture", type=Path, help="the .svg or .png to write")
given = own.parse_args()

times: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
for run in json.loads(given.runs.read_text()):
    if run["section"] == "sweep":
        times[run["system"]][run["size"]].append(run["p50_ms"])
if not times:
    own.error(f"{given.runs} holds no sweep")

figure = Figure(figsize=(9, 5), layout="constrained")
axes = figure.subplots()
for system, by_size in times.items():
    sizes, runs = list(by_size), np.array(list(by_size.values()))
    style = "o-" if system.startswith("samestep") else ".--"
    (curve,) = axes.loglog(sizes, np.median(runs, axis=1), style, label=system)
    axes.fill_between(sizes, runs.min(axis=1), runs.max(axis=1), color=curve.get_color(), alpha=0.2)
axes.set_xticks(sizes, map(spell_size, sizes))
axes.minorticks_off()
axes.yaxis.set_major_formatter("{x:g}")
axes.set_xlabel("Vector for each of 8 workers on one machine")
axes.set_ylabel("ms a step (band: best to worst run)")
axes.set_title("samestep's committed step and its peers' bare all-reduce; lower is better")
axes.grid(alpha=0.3)
axes.legend()
figure.savefig(given.picture)
