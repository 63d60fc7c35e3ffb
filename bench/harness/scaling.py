"""Rescales a scenario to another host count, keeping the load and the cache ratio per host."""

from bench.harness.scenario import HostRanges, LowerBound, Scenario


def scale_scenario(scenario: Scenario, host_count: int) -> None:
    """Scales host groups and ranges, and the datasets that are streamed with the tiers under them.

    Checkpoints keep their size, because each host reads a fixed share of them. A range that names
    a single host still does.
    """
    factor = host_count / len(scenario.list_hosts())
    if factor == 1:
        return
    _scale_hosts(scenario, factor, host_count)
    streamed_names = {stream.dataset for job in scenario.jobs for stream in job.streams}
    if not streamed_names:
        return
    for name in streamed_names:
        for part in scenario.get_dataset(name).parts:
            part.object_count = max(1, round(part.object_count * factor))
            part.total_mib *= factor
    for name in ("read_mib_s", "write_mib_s", "shared_mib_s", "requests_s"):
        setattr(scenario.source, name, getattr(scenario.source, name) * factor)
    scenario.regional.capacity_mib *= factor
    scenario.regional.bandwidth_mib_s *= factor
    if any(job.restore for job in scenario.jobs):
        scenario.lower_bound = LowerBound()
    scenario.lower_bound.source_mib *= factor


def _scale_hosts(scenario: Scenario, factor: float, host_count: int) -> None:
    def scale_ranges(ranges: HostRanges) -> None:
        for index, (first, last) in enumerate(ranges):
            new_first = min(round(first * factor), host_count - 1)
            new_last = new_first if first == last else round((last + 1) * factor) - 1
            ranges[index] = (new_first, max(new_first, new_last))

    group_end = 0
    for group in scenario.hosts:
        group_begin, group_end = group_end, group_end + group.count
        group.count = round(group_end * factor) - round(group_begin * factor)
    for job in scenario.jobs:
        scale_ranges(job.hosts)
    for fault in scenario.faults:
        for ranges in (fault.hosts, fault.other_hosts, fault.destroy_hosts, fault.new_hosts):
            scale_ranges(ranges)
