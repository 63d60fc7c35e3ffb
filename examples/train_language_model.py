"""Trains a small byte-level transformer from Tidepool, with checkpoints in Tidepool.

    python examples/publish_corpus.py
    torchrun --standalone --nproc-per-node 2 examples/train_language_model.py

Kill the job at any time and run it again. It continues from the newest snapshot or version, and
prints the same losses as a job that was never interrupted. On SIGTERM it publishes its last step.
"""

import argparse
import itertools
import os
import signal

import torch
import torch.distributed as dist
from torch import nn

import tidepool
from tidepool.torch import CheckpointManager, DataLoader, TokenWindowDataset

VOCABULARY_SIZE = 256
CONTEXT_LENGTH = 64
EMBEDDING_SIZE = 64
GLOBAL_BATCH_SIZE = 32


class LanguageModel(nn.Module):
    def __init__(self, dropout: float) -> None:
        super().__init__()
        self.token_embedding = nn.Embedding(VOCABULARY_SIZE, EMBEDDING_SIZE)
        self.position_embedding = nn.Parameter(torch.zeros(CONTEXT_LENGTH, EMBEDDING_SIZE))
        layer = nn.TransformerEncoderLayer(
            EMBEDDING_SIZE,
            nhead=4,
            dim_feedforward=4 * EMBEDDING_SIZE,
            dropout=dropout,
            batch_first=True,
        )
        self.layers = nn.TransformerEncoder(layer, num_layers=2)
        self.output = nn.Linear(EMBEDDING_SIZE, VOCABULARY_SIZE)

    def forward(self, windows: torch.Tensor) -> torch.Tensor:
        """Return the mean loss of predicting each token of `windows` from those before it."""
        inputs, targets = windows[:, :-1], windows[:, 1:]
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT_LENGTH)
        hidden = self.layers(self.token_embedding(inputs) + self.position_embedding, mask)
        return nn.functional.cross_entropy(self.output(hidden).flatten(0, 1), targets.flatten())


class Trainer:
    def __init__(self, corpus: tidepool.Version, dropout: float) -> None:
        self.model = nn.parallel.DistributedDataParallel(LanguageModel(dropout))
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=3e-3)
        self.loader = DataLoader(
            TokenWindowDataset(corpus, CONTEXT_LENGTH + 1, stride=CONTEXT_LENGTH),
            batch_size=max(GLOBAL_BATCH_SIZE // dist.get_world_size(), 1),
            num_workers=2,
            generator=torch.Generator(),  # Starting a pass must not advance dropout's generator.
            worker_init_fn=leave_process_group,
        )
        self.state = {
            "model": self.model.module,
            "optimizer": self.optimizer,
            "loader": self.loader,
            "rng": torch.manual_seed(dist.get_rank()),
        }
        self.has_stop_signal = False

    def request_stop(self, *_: object) -> None:
        self.has_stop_signal = True

    def run_step(self, windows: torch.Tensor) -> tuple[float, bool]:
        """Train on one batch. Return the mean loss, and whether any rank has got SIGTERM."""
        loss = self.model(windows)
        loss.backward()
        self.optimizer.step()
        self.optimizer.zero_grad()
        totals = torch.tensor([loss.item(), self.has_stop_signal])
        dist.all_reduce(totals)
        return float(totals[0]) / dist.get_world_size(), bool(totals[1])


def leave_process_group(_worker_index: int) -> None:
    """torchrun sends SIGTERM to a rank's process group, and a dead worker would fail the rank."""
    os.setpgrp()


def print_progress(message: str) -> None:
    if dist.get_rank() == 0:
        print(message, flush=True)


def train_model(trainer: Trainer, manager: CheckpointManager, step_count: int) -> bool:
    """Return whether the job has finished."""
    step, should_stop = 0, False
    if restored := manager.restore(trainer.state):
        step = restored.step or 0
        source = f"version {restored.version}" if restored.version else "a snapshot"
        print_progress(f"restored {source} at step {step}")
    signal.signal(signal.SIGTERM, trainer.request_stop)
    # Each pass over the loader is one epoch.
    batches = itertools.chain.from_iterable(itertools.repeat(trainer.loader))
    while step < step_count and not should_stop:
        loss, should_stop = trainer.run_step(next(batches))
        step += 1
        print_progress(f"step {step} loss {loss:.8f}")
        if step < step_count and not should_stop:
            manager.save(step, trainer.state)
    version = manager.publish_step(step, trainer.state)
    print_progress(f"published {version.path} at step {step}")
    return step >= step_count


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--corpus", default="corpus@latest", help="DATASET[@VERSION] of tokens")
    parser.add_argument("--checkpoints", default="language-model", help="dataset of checkpoints")
    parser.add_argument("--step-count", type=int, default=300)
    parser.add_argument("--snapshot-interval", type=int, default=2, help="in steps")
    parser.add_argument("--checkpoint-interval", type=int, default=50, help="of durable versions")
    parser.add_argument("--dropout", type=float, default=0.1)
    arguments = parser.parse_args()

    dist.init_process_group("gloo")
    torch.manual_seed(0)
    with (
        # The named pin gives every rank, and every restart, the same version of the corpus.
        tidepool.open(arguments.corpus, pin=arguments.checkpoints) as corpus,
        CheckpointManager(
            arguments.checkpoints,
            snapshot_every_steps=arguments.snapshot_interval,
            durable_every_steps=arguments.checkpoint_interval,
            retain_count=3,
        ) as manager,
    ):
        is_finished = train_model(Trainer(corpus, arguments.dropout), manager, arguments.step_count)
    dist.barrier()
    if is_finished and dist.get_rank() == 0:
        corpus.client.release_pin(corpus.dataset, arguments.checkpoints)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
