"""Publishes each checkpoint of a Hugging Face `Trainer` as a version, and resumes from the latest.

Usage: [torchrun OPTIONS] examples/hugging_face_trainer.py DATASET OUTPUT_DIRECTORY STEP_COUNT

`output_dir` is local to each host. The trained model is published as DATASET-model.
"""

import contextlib
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from accelerate import PartialState
from accelerate.utils import broadcast_object_list, gather_object
from transformers import (
    GPT2Config,
    GPT2LMHeadModel,
    Trainer,
    TrainerCallback,
    TrainingArguments,
    set_seed,
)

import tidepool


def run_on_first_rank[T](function: Callable[[], T]) -> T:
    """Returns the result on all ranks."""
    result: T = broadcast_object_list([function() if PartialState().is_main_process else None])[0]
    return result


class PublishCheckpoints(TrainerCallback):
    def __init__(self, dataset: str) -> None:
        self.dataset, self.client = dataset, tidepool.connect()

    def on_save(self, args: TrainingArguments, state: Any, *_: Any, **__: Any) -> None:
        name, ranks = f"checkpoint-{state.global_step}", PartialState()
        handle = run_on_first_rank(
            lambda: self.client.publish(self.dataset, draft=name, is_checkpoint=True).handle
        )
        ranks.wait_for_everyone()  # Each rank has written its files, such as its generators' state.
        writers = []
        if ranks.is_local_main_process:
            writers.append(f"rank-{ranks.process_index}")
            with self.client.join_draft(handle, writers[0]) as draft:
                draft.write_directory(Path(args.output_dir, name))
        writers = gather_object(writers)
        run_on_first_rank(lambda: draft.commit(writers).number)


def find_latest_path(dataset: str) -> str | None:
    with contextlib.suppress(tidepool.NotFoundError):
        return tidepool.connect().list_versions(dataset)[-1].path
    return None


def main() -> None:
    dataset, output_directory, step_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
    set_seed(0)
    model = GPT2LMHeadModel(GPT2Config(vocab_size=64, n_embd=16, n_layer=1, n_head=2))
    samples = [{"input_ids": row, "labels": row} for row in torch.randint(64, (256, 8))]
    arguments = TrainingArguments(
        output_directory,
        max_steps=step_count,
        save_steps=5,
        save_total_limit=1,
        lr_scheduler_type="constant",
        use_cpu=not torch.cuda.is_available(),
        report_to="none",
    )
    trainer = Trainer(
        model, arguments, train_dataset=samples, callbacks=[PublishCheckpoints(dataset)]
    )
    path = run_on_first_rank(lambda: find_latest_path(dataset))
    with tidepool.open_directory(path) if path else contextlib.nullcontext() as directory:
        trainer.train(resume_from_checkpoint=directory and str(directory))
    if trainer.is_world_process_zero():
        with tidepool.publish_directory(f"{dataset}-model") as directory:
            trainer.save_model(str(directory))


if __name__ == "__main__":
    main()
