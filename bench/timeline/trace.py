"""The events and counter samples of one run, from all of its machines."""

import bisect
import dataclasses
import gzip
import json
from pathlib import Path
from typing import Any

from bench.harness.decoding import decode_value
from bench.harness.measurements import Measurements
from bench.harness.result import Result
from bench.harness.sampler import Series
from bench.harness.scenario import Scenario


class Trace:
    def __init__(self, scenario: Scenario, result: Result, reports: list[dict[str, Any]]) -> None:
        self.scenario = scenario
        self.result = result
        self._reports = reports
        # By host index. 0 if the rate is unknown.
        self.link_mib_s = [
            group.link_mib_s if result["has_link_limits"] else 0 for group in scenario.list_hosts()
        ]
        self.series: dict[str, Series] = {}
        self.jobs = {job.name: Measurements() for job in scenario.jobs}
        for report in reports:
            self.series |= report.get("samples", {})
            for name, record in report.get("jobs", {}).items():
                self.jobs[name].add_record(record)

    @classmethod
    def read_file(cls, path: Path) -> "Trace":
        document = json.loads(gzip.decompress(path.read_bytes()))
        scenario = decode_value(Scenario, document["scenario"], "")
        return cls(scenario, document["result"], document["reports"])

    def write_file(self, path: Path) -> None:
        scenario = dataclasses.asdict(
            self.scenario,
            dict_factory=lambda items: {key: value for key, value in items if value is not None},
        )
        document = {"scenario": scenario, "result": self.result, "reports": self._reports}
        path.write_bytes(gzip.compress(json.dumps(document).encode(), compresslevel=1))

    def list_series(self, role: str, suffix: str = "") -> list[str]:
        return [
            name
            for name in self.series
            if name.startswith(f"{role}-") and name.partition(".")[2] == suffix
        ]

    def measure_increments(self, name: str, start_s: float, end_s: float) -> dict[str, float]:
        """Returns the increment of each counter of a series, interpolated between its samples.

        "time_s" is the part of the interval that the samples cover.
        """
        series = self.series.get(name, {})
        times_s = series.get("time_s", [])
        if len(times_s) < 2:
            return {}

        def locate_time(time_s: float) -> tuple[int, float]:
            index = bisect.bisect(times_s, time_s, 1, len(times_s) - 1)
            interval_s = times_s[index] - times_s[index - 1]
            fraction = (times_s[index] - time_s) / interval_s if interval_s else 0
            return index, min(1, max(0, fraction))

        (first, first_fraction), (last, last_fraction) = locate_time(start_s), locate_time(end_s)
        return {
            counter: values[last]
            - last_fraction * (values[last] - values[last - 1])
            - values[first]
            + first_fraction * (values[first] - values[first - 1])
            for counter, values in series.items()
        }
