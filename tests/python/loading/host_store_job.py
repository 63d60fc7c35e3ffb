"""One of four ranks on two hosts, which prints the result of each scenario as JSON.

Usage: host_store_job.py DATASET LOG_DIRECTORY
"""

import contextlib
import json
import os
import sys
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np
import torch.distributed as dist

import tidepool
from tidepool.torch import DataLoader, TokenWindowDataset, _host_store, _job_store

RANK_COUNT = 4
RANKS_PER_HOST = 2


def record_requests(method_name: str) -> None:
    method = getattr(dist.Store, method_name)

    def send_request(store: dist.Store, *arguments: Any) -> Any:
        if isinstance(store, dist.PrefixStore):
            requests.append(method_name)
        return method(store, *arguments)

    setattr(dist.Store, method_name, send_request)


def wait_for_all_ranks(key: str) -> None:
    agent_store.set(f"{key}/{rank}", "")
    agent_store.wait([f"{key}/{index}" for index in range(RANK_COUNT)])


@contextlib.contextmanager
def enter_attempt(name: str, start_name: str) -> Iterator[None]:
    """Publish a version, and create a process group in the agent's start `start_name`."""
    if not rank:
        with tidepool.publish(dataset_name) as draft:
            draft.write("a", np.arange(16, dtype=np.uint16))
    directory = Path(log_directory, start_name, os.environ["GROUP_RANK"], "attempt_0")
    directory.mkdir(parents=True, exist_ok=True)
    os.environ["TORCHELASTIC_ERROR_FILE"] = f"{directory}/{rank % RANKS_PER_HOST}/error.json"
    wait_for_all_ranks(f"{name}/begin")
    dist.init_process_group("gloo")
    yield
    wait_for_all_ranks(f"{name}/end")
    dist.destroy_process_group()


def read_tokens(position: int = 0, **options: Any) -> list[int] | str:
    loader = DataLoader(TokenWindowDataset(dataset_name, 1, **options))
    loader.load_state_dict(loader.state_dict() | {"position": position})
    try:
        return [int(window) for window in loader]
    except tidepool.ConflictError as error:
        return str(error)


def open_latest() -> int:
    return TokenWindowDataset(dataset_name, 1).version.number


dataset_name, log_directory = sys.argv[1:]
rank = int(os.environ["RANK"])
os.environ.update(
    GROUP_RANK=str(rank // RANKS_PER_HOST),
    LOCAL_WORLD_SIZE=str(RANKS_PER_HOST),
    TORCHELASTIC_RESTART_COUNT="0",
    TORCH_GLOO_LAZY_INIT="1",
)
agent_store = dist.TCPStore(os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"]))
_host_store._MIN_WORLD_SIZE = RANK_COUNT
_host_store._SHARED_MEMORY_DIRECTORY = Path(log_directory)
_job_store._ARRIVAL_TIMEOUT = timedelta(minutes=5)
requests: list[str] = []
for method_name in ("add", "check", "compare_set", "get", "wait"):
    record_requests(method_name)

results: dict[str, Any] = {"versions": []}
with enter_attempt("first", start_name="first"):
    results["equal"] = read_tokens(position=4)
    results["request_count"] = len(requests)
    results["seeds"] = [read_tokens(seed=int(rank == index)) for index in range(RANK_COUNT)]
    results["positions"] = [read_tokens(4 * (rank == index)) for index in range(RANK_COUNT)]
    results["two_sets"] = read_tokens(seed=rank % 2, rank=rank // 2, world_size=2)
    results["excess_sets"] = read_tokens(seed=min(rank, 2), rank=rank // 2, world_size=2)
    results["versions"].append(open_latest())
for name, start_name in (("restart", "second"), ("another group", "second"), ("last", "third")):
    with enter_attempt(name, start_name):
        results["versions"].append(open_latest())
        results[name] = read_tokens(position=4)
print(json.dumps(results))
