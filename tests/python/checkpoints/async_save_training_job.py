"""One rank of a training job that saves with `dcp.async_save` and `CheckpointWriter`.

After a kill, it continues from the latest checkpoint with the losses of an uninterrupted job.
"""

import argparse
import itertools
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

import tidepool
from tidepool.torch import CheckpointReader, CheckpointWriter, DataLoader, TokenWindowDataset

VOCABULARY_SIZE = 256
CONTEXT_LENGTH = 64
EMBEDDING_SIZE = 64
BATCH_SIZE = 16


class LanguageModel(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.token_embedding = nn.Embedding(VOCABULARY_SIZE, EMBEDDING_SIZE)
        self.position_embedding = nn.Parameter(torch.zeros(CONTEXT_LENGTH, EMBEDDING_SIZE))
        # Dropout would require each rank's random number generator state in the checkpoint.
        layer = nn.TransformerEncoderLayer(
            EMBEDDING_SIZE, nhead=4, dim_feedforward=4 * EMBEDDING_SIZE, dropout=0, batch_first=True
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
    """The job's state. `torch.distributed.checkpoint` calls `state_dict` and `load_state_dict`."""

    def __init__(self, corpus: tidepool.Version) -> None:
        self.step = 0
        self.model = nn.parallel.DistributedDataParallel(LanguageModel())
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=3e-3)
        dataset = TokenWindowDataset(corpus, CONTEXT_LENGTH + 1, stride=CONTEXT_LENGTH)
        self.loader = DataLoader(dataset, batch_size=BATCH_SIZE, num_workers=2)

    def run_step(self, windows: torch.Tensor) -> float:
        """Train on one batch and return the mean loss of all ranks."""
        loss = self.model(windows)
        loss.backward()
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.step += 1
        total_loss = loss.detach()
        dist.all_reduce(total_loss)
        return float(total_loss) / dist.get_world_size()

    def state_dict(self) -> dict[str, Any]:
        model, optimizer = get_state_dict(self.model, self.optimizer)
        dataset = self.loader.state_dict()
        return {"step": self.step, "model": model, "optimizer": optimizer, "dataset": dataset}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.step = state["step"]
        self.loader.load_state_dict(state["dataset"])
        set_state_dict(
            self.model,
            self.optimizer,
            model_state_dict=state["model"],
            optim_state_dict=state["optimizer"],
        )


def print_progress(message: str) -> None:
    if dist.get_rank() == 0:
        print(message, flush=True)


def restore_latest_checkpoint(trainer: Trainer, checkpoint_dataset: str) -> None:
    try:
        version = tidepool.open(f"{checkpoint_dataset}@latest")
    except tidepool.NotFoundError:
        return
    with version:
        dcp.load({"trainer": trainer}, storage_reader=CheckpointReader(version))
    print_progress(f"restored {version.info.path} at step {trainer.step}")


def train_model(trainer: Trainer, arguments: argparse.Namespace) -> None:
    # Each pass over the loader is one epoch.
    batches = itertools.chain.from_iterable(itertools.repeat(trainer.loader))
    # Background saves must not interleave their collectives with those of training.
    checkpoint_group = dist.new_group()
    pending_save: Any = None
    while trainer.step < arguments.step_count:
        loss = trainer.run_step(next(batches))
        print_progress(f"step {trainer.step} loss {loss:.8f}")
        if trainer.step % arguments.checkpoint_interval == 0:
            if pending_save:
                pending_save.result()
            writer = CheckpointWriter(arguments.checkpoints, draft=f"step-{trainer.step}")
            pending_save = dcp.async_save(
                {"trainer": trainer}, storage_writer=writer, process_group=checkpoint_group
            )
    if pending_save:
        pending_save.result()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--corpus", default="corpus@latest", help="DATASET[@VERSION] of tokens")
    parser.add_argument("--checkpoints", default="language-model", help="dataset of checkpoints")
    parser.add_argument("--step-count", type=int, default=300)
    parser.add_argument("--checkpoint-interval", type=int, default=50)
    arguments = parser.parse_args()

    dist.init_process_group("gloo")
    torch.manual_seed(0)
    # The named pin gives every rank, and every restart, the same version of the corpus.
    with tidepool.open(arguments.corpus, pin=arguments.checkpoints) as corpus:
        trainer = Trainer(corpus)
        restore_latest_checkpoint(trainer, arguments.checkpoints)
        train_model(trainer, arguments)
    dist.barrier()
    if dist.get_rank() == 0:
        corpus.client.release_pin(corpus.dataset, arguments.checkpoints)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
