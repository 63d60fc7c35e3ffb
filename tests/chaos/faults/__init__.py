"""Every fault and directed scenario, by name. Each is a coroutine function of a LocalCluster."""

from tests.chaos.faults import (
    append_scenarios,
    catalog_scenarios,
    client_faults,
    herd_scenarios,
    network_faults,
    node_faults,
    overload_scenarios,
    pin_scenarios,
    publish_scenarios,
    read_scenarios,
    service_faults,
    snapshot_scenarios,
    source_scenarios,
    violations,
)

# Faults of different groups can overlap, because they control different resources.
OVERLAPPING_GROUPS = {
    "nodes": node_faults.FAULTS,
    "network": network_faults.FAULTS,
    "services": service_faults.FAULTS,
    "clients": client_faults.FAULTS,
}
# The groups that `--duration` draws from by default. A new one would change every seed's faults.
RANDOM_GROUPS = OVERLAPPING_GROUPS | {
    "reads": read_scenarios.SCENARIOS,
    "herds": herd_scenarios.SCENARIOS,
    "publishes": publish_scenarios.SCENARIOS,
    "pins": pin_scenarios.SCENARIOS,
    "catalog": catalog_scenarios.SCENARIOS,
    "sources": source_scenarios.SCENARIOS,
}
DEFAULT_GROUPS = RANDOM_GROUPS | {"snapshots": snapshot_scenarios.SCENARIOS}
# These run only on request. An overload takes two minutes.
GROUPS = DEFAULT_GROUPS | {
    "appends": append_scenarios.SCENARIOS,
    "overloads": overload_scenarios.SCENARIOS,
    "violations": violations.FAULTS,
}
FAULTS = {fault.__name__: fault for group in GROUPS.values() for fault in group}


def select_faults(names):
    """Returns the faults that `names` selects, directly or by their group."""
    return [fault for name in names for fault in GROUPS.get(name) or [FAULTS[name]]]


def generate_random_steps(generator, faults):
    """Yields lists of concurrent faults forever, led by each of `faults` in a shuffled order."""
    groups = [[each for each in group if each in faults] for group in OVERLAPPING_GROUPS.values()]
    while True:
        for fault in generator.sample(faults, len(faults)):
            can_overlap = any(fault in group for group in groups)
            other_groups = [
                group for group in groups if can_overlap and group and fault not in group
            ]
            added_groups = [group for group in other_groups if generator.random() < 0.4]
            yield [fault, *map(generator.choice, added_groups)]
