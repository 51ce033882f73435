#!/usr/bin/env python3
"""Print one line for each report of a run with a switch event: summarize.py EVENT_SECOND REPORT..."""
import collections
import json
import sys
from pathlib import Path


def compute_mean(values):
    values = [value for value in values if value is not None]
    return sum(values) / len(values) if values else 0


def summarize_report(path, event_second):
    report = json.loads(path.read_text())
    timeline = report["timeline"]
    before, burst = timeline[max(event_second - 55, 0):event_second], timeline[event_second:event_second + 15]
    switch_count = report["counts"].get("title_switches") or 1

    def compute_cost(field):
        return (sum(second[field] for second in burst) - len(burst) * compute_mean(second[field] for second in before)) / switch_count

    shares = [
        f"{100 * compute_mean(second['peer_share'] for second in timeline[event_second + offset:event_second + offset + 10]):.0f}"
        for offset in (-20, -10, 0, 10, 20, 30, 40, 50, 70)
    ]
    causes = sum((collections.Counter(second["frames_by_cause"] or {}) for second in burst), collections.Counter())
    return (
        f"{path.stem}: peak {report['service']['peak_packets_ratio']:.2f}, packets {compute_cost('total_packets'):.1f}, "
        f"opens {compute_cost('opens'):.1f}, shares {'/'.join(shares)}, "
        f"violations {sum(count or 0 for count in report['violations'].values())}, "
        + " ".join(f"{cause[:4]} {count}" for cause, count in causes.most_common(3))
    )


for argument in sys.argv[2:]:
    print(summarize_report(Path(argument), int(sys.argv[1])))
