"""An item is a valid `torch.save` archive, although its elements never pass through PyTorch."""

import io
import zipfile

import pytest
import torch
import torch.distributed.checkpoint as dcp

from tidepool.torch import CheckpointReader, CheckpointWriter
from tidepool.torch._checkpoint.items import serialize_item


@pytest.mark.parametrize(
    "tensor",
    [
        torch.tensor(3.5),
        torch.empty(0, 3),
        torch.arange(24).view(2, 3, 4).permute(2, 0, 1),
        torch.arange(100, dtype=torch.bfloat16)[10:20],
        torch.tensor([1 + 2j]).conj(),
        torch.tensor([True, False]),
    ],
)
def test_archive_loads_and_has_correct_checksums(tensor):
    archive = b"".join(serialize_item(tensor)[0])
    assert zipfile.ZipFile(io.BytesIO(archive)).testzip() is None
    loaded = torch.load(io.BytesIO(archive))
    assert loaded.dtype == tensor.dtype
    assert loaded.equal(tensor)


@pytest.mark.parametrize("element_count", [4, 1 << 20])
def test_planner_may_reuse_one_buffer(client, dataset, element_count):
    class ReusingPlanner(dcp.DefaultSavePlanner):
        buffer = torch.empty(element_count)

        def resolve_data(self, write_item):
            return self.buffer.copy_(super().resolve_data(write_item))

    state = {str(index): torch.full([element_count], float(index)) for index in range(6)}
    dcp.save(state, storage_writer=CheckpointWriter(dataset), planner=ReusingPlanner())
    loaded = {key: torch.empty(element_count) for key in state}
    with client.open(dataset) as version:
        dcp.load(loaded, storage_reader=CheckpointReader(version))
    assert all(loaded[key].equal(state[key]) for key in state)
