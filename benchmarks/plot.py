#!/usr/bin/env python3
"""Draws docs/images/*.svg from the reports in benchmarks/reports. It needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
IMAGES = HERE.parent / "docs" / "images"

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tidewatch", "font.size": 9})
plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})


def draw(axes, title, key, unit, runs):
    """Plots one series of each run, and marks the first run's faults."""
    for number, (label, name) in enumerate(runs.items()):
        report = json.loads((HERE / "reports" / f"{name}.json").read_text())
        points = [(row["second"], row[key]) for row in report["series"] if row["signed"]]
        axes.plot(*zip(*points), label=label, linewidth=1)
        for mark in report["marks"] if number == 0 else []:
            axes.axvline(mark["at_s"], color="0.85", linewidth=0.8, zorder=0)
    axes.set(title=title, xlabel="seconds of load; grey lines are faults", ylabel=unit)
    axes.set_ylim(bottom=0)
    axes.legend(frameon=False)


def save(name, *panels):
    figure, grid = plt.subplots(len(panels), figsize=(8, 2.4 * len(panels)), squeeze=False, layout="constrained")
    for axes, panel in zip(grid.flat, panels):
        draw(axes, *panel)
    figure.savefig(IMAGES / f"{name}.svg", metadata={"Date": None})


def waits(title, runs):
    return title, "saved_p99_ms", "p99 of each second, ms", runs


def seeds(name):
    return {f"seed {seed}": f"{name}-{seed}" for seed in (1, 2, 3)}


save(
    "waits",
    waits("valley.toml, 1,000 real nodes", seeds("valley-1000") | {"baseline": "baseline-valley-1000"}),
    waits("bare-quorum.toml, 1,000 real nodes", seeds("bare-quorum-1000")),
    waits("late-authors.toml, 1,000 real nodes", {f"seed {seed}": f"late-authors-1000-{seed}" for seed in (1, 2)}),
    waits("churn.toml, 1,000 real nodes", seeds("churn-1000")),
    waits("storm.toml, 1,000 real nodes", seeds("storm-1000")),
    waits("thin-links.toml, 100 real nodes", seeds("thin-links")),
)
save("memory", ("soak.toml: 2,000 readings a second for half an hour", "rss_mb_max", "MB", {"largest node": "soak-2"}))
