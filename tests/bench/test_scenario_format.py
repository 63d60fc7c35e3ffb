"""Scenario files: validation, scaling and derived object sizes."""

from pathlib import Path

import pytest

from bench.harness.errors import ScenarioError
from bench.harness.job_spec import generate_object_sizes
from bench.harness.scaling import scale_scenario
from bench.harness.scenario import MIB
from bench.harness.scenario_file import load_scenario
from bench.harness.validation import FAULT_FIELDS, validate_scenario

SCENARIOS = Path(__file__).parents[2] / "bench/scenarios"


@pytest.mark.parametrize("path", sorted(SCENARIOS.rglob("*.toml")), ids=lambda path: path.stem)
@pytest.mark.parametrize("host_count", [16, 903])
def test_every_scenario_is_valid_at_any_scale(path, host_count):
    scenario = load_scenario(path, {})
    scale_scenario(scenario, host_count)
    validate_scenario(scenario)
    assert len(scenario.list_hosts()) == host_count


def test_every_fault_scenario_covers_every_kind():
    scenario = load_scenario(SCENARIOS / "every_fault.toml", {})
    assert {fault.kind for fault in scenario.faults} == FAULT_FIELDS.keys()


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("source.read_mb_s", 1),
        ("hosts.0.count", "many"),
        ("hosts.0.link_mib_s", -1),
        ("datasets.0.name", "../tokens"),
        ("warm_datasets", ["missing"]),
        ("jobs.0.hosts", [[0, 64]]),
        ("jobs.0.hosts", [[0, 3], [3, 5]]),
        ("jobs.0.barrier", 1),
        ("jobs.0.ranks_per_host", 0),
        ("jobs.0.streams.0.order", "random"),
        ("jobs.0.restore.range_kib", [8, 4]),
        ("jobs.0.publish.every_steps", 0),
        ("faults.0.kind", "flood"),
        ("faults.0.erase_flash", True),
        ("faults.0.job", "missing"),
    ],
)
def test_error_names_the_invalid_field(field, value):
    with pytest.raises(ScenarioError, match=field):
        load_scenario(SCENARIOS / "training_job.toml", {field: value})


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    original = SCENARIOS / "training_job.toml"
    (tmp_path / "copy.toml").write_text(original.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_scenario(tmp_path / "copy.toml", {}) == load_scenario(original, {})


def test_scaling_keeps_the_load_per_host_and_the_checkpoint_size():
    scenario = load_scenario(SCENARIOS / "training_job.toml", {})
    scale_scenario(scenario, 256)
    assert [dataset.parts[0].total_mib for dataset in scenario.datasets] == [65536, 512]
    assert scenario.source.read_mib_s == 680
    assert scenario.jobs[0].hosts == [(0, 255)]
    assert [fault.hosts for fault in scenario.faults] == [[(20, 20)], [(160, 167)], []]


def test_lognormal_sizes_sum_to_the_total_and_depend_on_the_seed():
    scenario = load_scenario(SCENARIOS / "smoke.toml", {})
    sizes = generate_object_sizes(scenario, scenario.get_dataset("model"))
    assert (sum(sizes), len(set(sizes))) == (6 * MIB, 6)
    assert generate_object_sizes(scenario, scenario.get_dataset("tokens")) == [4 * MIB] * 8
    scenario.seed += 1
    assert generate_object_sizes(scenario, scenario.get_dataset("model")) != sizes
