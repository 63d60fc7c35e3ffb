"""The measurements of one job, in the format that reader/recorder.cc prints."""

import math
from collections import Counter, defaultdict
from typing import Any

Event = dict[str, Any]


class Measurements:
    def __init__(self) -> None:
        self.counters: Counter[str] = Counter()
        self.histograms: dict[str, Counter[float]] = defaultdict(Counter)  # Of microseconds.
        self.events: dict[str, list[Event]] = defaultdict(list)

    def add_record(self, record: dict[str, Any], **event_tags: int) -> None:
        self.counters.update(record["counters"])
        for name, buckets in record["histograms"].items():
            self.histograms[name].update(dict(buckets))
        for name, fields in record["events"]:
            self.events[name].append(fields | event_tags)

    def export_record(self) -> dict[str, Any]:
        return {
            "counters": self.counters,
            "histograms": {name: list(counts.items()) for name, counts in self.histograms.items()},
            "events": [(name, event) for name, events in self.events.items() for event in events],
        }


def find_quantile(histogram: Counter[float], fraction: float) -> float:
    """Returns the smallest value that at least `fraction` of the samples do not exceed."""
    remaining_count = math.ceil(round(fraction * histogram.total(), 6))
    for value, count in sorted(histogram.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return value
    return 0


def summarize_histogram(histogram: Counter[float], unit: float) -> dict[str, float]:
    """Returns the standard quantiles, divided by `unit`, and the count."""
    fractions = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "p9999": 0.9999, "max": 1}
    if histogram.total() < 10_000:
        del fractions["p9999"]
    summary = {
        name: round(find_quantile(histogram, fraction) / unit, 6)
        for name, fraction in fractions.items()
    }
    return summary | {"count": histogram.total()}
