"""Which versions a CheckpointManager restores or replaces after other writers' commits."""

import pytest
import torch

import tidepool
from tidepool.torch import CheckpointManager


@pytest.mark.parametrize("has_successor", [False, True])
def test_baseline_outlasts_the_numbers_of_its_versions(client, dataset, has_successor):
    def publish_step(manager, step):
        with manager:
            manager.publish_step(step, {"weight": torch.ones(4)})

    def commit_evaluation():
        with client.publish(dataset, draft="evaluation", base="latest") as draft:
            draft.write("evaluation.json", b"{}")

    publish_step(CheckpointManager(dataset, retain_count=1), 1)
    commit_evaluation()
    manager = CheckpointManager(dataset)
    if has_successor:
        publish_step(CheckpointManager(dataset), 100)
    for _ in range(2):
        commit_evaluation()
    if has_successor:
        with pytest.raises(tidepool.ConflictError):
            publish_step(manager, 2)
    else:
        publish_step(manager, 2)
    assert client.list_versions(dataset)[-1].draft == ("evaluation" if has_successor else "step-2")
