"""Controls: the frameworks show the known issues of the loader without Tidepool too."""

import copy

import pytest
import torch
from accelerate import Accelerator
from accelerate.data_loader import prepare_data_loader, skip_first_batches
from torchdata.stateful_dataloader import StatefulDataLoader

from tests.python.frameworks.test_dataset_frameworks import (
    RecordingModel,
    create_trainer,
    take_batches,
)
from tests.python.frameworks.test_framework_epochs import call_in_step
from tests.python.frameworks.test_lightning_loader_states import FIRST_TOKENS, SIZES, ManualModel

SAMPLES = torch.arange(SIZES["web"])[:, None] + FIRST_TOKENS["web"]

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.mark.parametrize("loader_class", [torch.utils.data.DataLoader, StatefulDataLoader])
def test_control_resume_omits_gradients_carried_across_epochs(tmp_path, loader_class):
    def count_gradients(epoch_count, checkpoint_path=None):
        model = ManualModel("wrapped_optimizer")
        trainer = create_trainer(tmp_path, max_epochs=epoch_count)
        trainer.fit(model, loader_class(SAMPLES, 6), ckpt_path=checkpoint_path)
        trainer.save_checkpoint(tmp_path / f"epoch-{epoch_count}.ckpt")
        return int(model.counts.sum())

    assert count_gradients(2) == 48
    count_gradients(1)
    assert count_gradients(2, tmp_path / "epoch-1.ckpt") == 36


def test_control_resume_omits_accumulated_batches(tmp_path):
    trainer, path = create_trainer(tmp_path, max_epochs=1), tmp_path / "accumulating.ckpt"
    first, resumed = ManualModel("wrapped_optimizer"), ManualModel("wrapped_optimizer")
    first.on_train_batch_end = lambda *values: values[-1] == 1 and trainer.save_checkpoint(path)
    trainer.fit(first, StatefulDataLoader(SAMPLES, 5))
    trainer = create_trainer(tmp_path, max_epochs=1)
    trainer.fit(resumed, StatefulDataLoader(SAMPLES, 5), ckpt_path=path)
    assert first.counts.tolist() == [1] * 30
    assert resumed.counts.tolist() == [0] * 10 + [1] * 20


def test_control_pass_after_the_state_of_a_last_batch_is_empty():
    loader, restored = StatefulDataLoader(SAMPLES, 5), StatefulDataLoader(SAMPLES, 5)
    states = [copy.deepcopy(loader.state_dict()) for _ in loader]
    restored.load_state_dict(states[-1])
    assert [len(take_batches(restored)) for _ in range(2)] == [0, 6]


def test_control_dispatcher_cannot_skip_a_whole_epoch():
    Accelerator(cpu=True)
    loader = torch.utils.data.DataLoader(SAMPLES, 5)
    loader = prepare_data_loader(loader, None, 1, 0, dispatch_batches=True, put_on_device=True)
    assert len(list(skip_first_batches(loader, 5))) == 1
    with pytest.raises(ValueError, match="does not contain any data"):
        list(skip_first_batches(loader, 6))


def test_control_each_new_iterator_in_a_step_delivers_the_same_batch(tmp_path):
    sampler = torch.utils.data.DistributedSampler(SAMPLES, num_replicas=1, rank=0)
    training, validation = (
        torch.utils.data.DataLoader(SAMPLES, 5, sampler=sampler) for _ in range(2)
    )
    model, batches = RecordingModel(), []
    call_in_step(model, "training_step", lambda: batches.extend(take_batches(validation, 1)))
    create_trainer(tmp_path, max_steps=3).fit(model, training, validation)
    assert batches == batches[:1] * 3
