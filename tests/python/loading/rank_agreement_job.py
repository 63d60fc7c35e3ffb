"""A rank that prints, as JSON, the tokens or the error of each scenario.

Usage: rank_agreement_job.py DATASET SCENARIO, which is a key of `scenarios`.
"""

import copy
import itertools
import json
import os
import sys
from unittest import mock

import numpy as np
import torch
import torch.distributed as dist

import tidepool
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset


def read_tokens(dataset, state=None):
    loader = DataLoader(dataset)
    if state:
        loader.load_state_dict(loader.state_dict() | state)
    try:
        return [int(window) for window in loader]
    except tidepool.ConflictError as error:
        return str(error)


def create_dataset(**options):
    return TokenWindowDataset(name, 1, **options)


def compare_arguments():
    mixture = MixtureDataset({key: create_dataset() for key in "ab"}, {"a": 1, "b": 1 + rank})
    return {
        "weights": read_tokens(mixture),
        "keys": read_tokens(create_dataset(keys=["b", "a"] if rank else ["a", "b"])),
        "seed": read_tokens(create_dataset(seed=rank)),
        "shuffle": read_tokens(create_dataset(shuffle=bool(rank))),
        "state": read_tokens(create_dataset(), None if rank else {"position": 4}),
        "equal": read_tokens(create_dataset(), {"position": 4}),
        "unsplit": read_tokens(create_dataset(seed=rank, rank=0, world_size=1)),
    }


def open_around_publish(**options):
    if rank:
        dist.barrier()
    dataset = create_dataset(**options)
    if not rank:
        with tidepool.publish(name) as draft:
            draft.write("a", np.full(8, 100, np.uint16))
        dist.barrier()
    return read_tokens(dataset)


def resume_after_reading_copy():
    mixture = MixtureDataset({"a": create_dataset()}, {"a": 1})
    if not rank:
        with mock.patch("tidepool.torch._job_store.wait_for_arrivals", side_effect=AssertionError):
            read_tokens(copy.copy(mixture))
    dist.barrier()
    return read_tokens(mixture, {"position": 4})


def skip_dispatched_batches():
    import accelerate

    configuration = accelerate.DataLoaderConfiguration(dispatch_batches=True)
    accelerator = accelerate.Accelerator(cpu=True, dataloader_config=configuration)
    loader = accelerator.prepare(DataLoader(create_dataset(shuffle=False)))
    return list(map(int, accelerator.skip_first_batches(loader, 3)))


def prepare_loader(dispatch_batches, use_stateful_dataloader=True, **options):
    import accelerate

    configuration = accelerate.DataLoaderConfiguration(
        dispatch_batches=dispatch_batches, use_stateful_dataloader=use_stateful_dataloader
    )
    accelerator = accelerate.Accelerator(cpu=True, dataloader_config=configuration)
    return accelerator.prepare(DataLoader(create_dataset(), **options))


def read_resumed_pass(loader, state):
    loader.load_state_dict(state)
    return read_pass(loader)


def read_pass(loader):
    try:
        return list(map(int, loader))
    except tidepool.InvalidArgumentError as error:
        return str(error)


def resume_from_the_last_batch():
    def resume_loader(dispatch_batches):
        loader, resumed = prepare_loader(dispatch_batches), prepare_loader(dispatch_batches)
        try:
            states = [loader.state_dict() for _ in loader]
        except tidepool.InvalidArgumentError as error:
            return str(error)
        dist.broadcast_object_list(states, src=1)  # In `save_state`, all ranks write one file.
        return read_resumed_pass(resumed, states[-1])

    return list(map(resume_loader, (True, False)))


def resume_dispatcher_states():
    import accelerate

    def skip_batches(epoch, batch_count):
        loader = prepare_loader(True, use_stateful_dataloader=False)
        loader.set_epoch(epoch)
        try:
            return list(map(int, accelerate.skip_first_batches(loader, batch_count)))
        except TypeError as error:
            return str(error)

    results = {"resumes": []}
    for worker_count in (1, 0):
        loader = prepare_loader(True, num_workers=worker_count)
        with mock.patch("tidepool.torch._accelerate._require_resumable_loader"):
            states = [loader.state_dict() for _ in loader]  # What earlier releases have saved.
        for state in states[2], states[-2]:
            resumed = prepare_loader(True, num_workers=worker_count)
            results["resumes"].append(read_resumed_pass(resumed, state))
    dist.broadcast_object_list(states, src=0)
    sharded = prepare_loader(False)
    return results | {
        "is_ambiguous": states[2] in [sharded.state_dict() for _ in sharded],
        "sharded": read_resumed_pass(prepare_loader(False), states[2]),
        "skips": [skip_batches(1, count) for count in (0, 3, len(loader) - 1, len(loader))],
    }


def save_around_a_refused_pass():
    import accelerate

    configuration = accelerate.DataLoaderConfiguration(
        dispatch_batches=True, use_stateful_dataloader=True
    )
    project = accelerate.utils.ProjectConfiguration(
        os.environ["CHECKPOINT_DIRECTORY"], automatic_checkpoint_naming=True, total_limit=1
    )
    accelerator = accelerate.Accelerator(
        cpu=True, dataloader_config=configuration, project_config=project
    )
    loader = accelerator.prepare(DataLoader(create_dataset()))
    accelerator.register_for_checkpointing(torch.nn.Linear(1, 1))
    accelerator.save_state()
    message = read_pass(loader)
    dist.barrier()  # The next save deletes the checkpoint that another rank may still be writing.
    accelerator.save_state()
    return message


def resume_after_examples_in_hook():
    import lightning

    dataset, module = create_dataset(), lightning.LightningModule()
    dataset.verify_ranks(2)
    if not rank:
        module.on_predict_start = lambda: list(itertools.islice(DataLoader(dataset), 2))
        module.predict_step = lambda batch: batch
        options = {"logger": False, "enable_progress_bar": False, "enable_checkpointing": False}
        lightning.Trainer(accelerator="cpu", **options).predict(module, [[0]])
    dist.barrier()
    return read_tokens(dataset, {"position": 4})


def compare_trainer_starts():
    from tests.python.frameworks.test_dataset_frameworks import RecordingModel, create_trainer

    def fit_model(position):
        loader, model = DataLoader(create_dataset()), RecordingModel()
        loader.dataset.verify_ranks(2)
        if not rank:
            list(itertools.islice(loader, 2))
        dist.barrier()
        loader.load_state_dict(loader.state_dict() | {"position": position})
        try:
            create_trainer(None, max_epochs=1, enable_checkpointing=False).fit(model, loader)
        except tidepool.ConflictError as error:
            return str(error)
        return list(itertools.chain(*model.batches))

    results = {"equal": fit_model(4), "different": fit_model(4 * rank)}
    dist.barrier()  # Rank 0 hosts the store.
    return results


name, scenario = sys.argv[1:]
dist.init_process_group("gloo")
rank = dist.get_rank()
scenarios = {
    "arguments": compare_arguments,
    "retention": open_around_publish,
    "replica": lambda: open_around_publish(rank=0, world_size=1),
    "copy": resume_after_reading_copy,
    "dispatch": skip_dispatched_batches,
    "stateful": resume_from_the_last_batch,
    "dispatcher_state": resume_dispatcher_states,
    "save": save_around_a_refused_pass,
    "trainer": compare_trainer_starts,
    "hook": resume_after_examples_in_hook,
}
print(json.dumps(scenarios[scenario]()))
dist.destroy_process_group()
