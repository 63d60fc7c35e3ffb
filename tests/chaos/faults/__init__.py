"""Every fault and directed scenario, by name. Each is a coroutine function of a LocalCluster."""

from tests.chaos.faults import basic, pin_scenarios, publish_scenarios, read_scenarios, violations

# Faults of different groups can overlap, because they control different resources.
OVERLAPPING_GROUPS = {
    "nodes": basic.NODE_FAULTS,
    "network": basic.NETWORK_FAULTS,
    "services": basic.SERVICE_FAULTS,
    "clients": basic.CLIENT_FAULTS,
}
TOLERATED_GROUPS = OVERLAPPING_GROUPS | {
    "reads": read_scenarios.SCENARIOS,
    "publishes": publish_scenarios.SCENARIOS,
    "pins": pin_scenarios.SCENARIOS,
}
GROUPS = TOLERATED_GROUPS | {"violations": violations.FAULTS}
FAULTS = {fault.__name__: fault for group in GROUPS.values() for fault in group}


def generate_random_steps(generator):
    """Yields lists of concurrent faults forever. Each fault occurs before any is repeated alone."""
    faults = [fault for group in TOLERATED_GROUPS.values() for fault in group]
    while True:
        for fault in generator.sample(faults, len(faults)):
            other_groups = [group for group in OVERLAPPING_GROUPS.values() if fault not in group]
            is_scenario = len(other_groups) == len(OVERLAPPING_GROUPS)
            added_count = 0 if is_scenario else generator.choice([0, 1, 1, 2])
            yield [fault, *map(generator.choice, generator.sample(other_groups, added_count))]


def list_named_steps(names):
    """Returns a step for each fault that `names` selects, directly or by its group."""
    return [[fault] for name in names for fault in GROUPS.get(name) or [FAULTS[name]]]
