"""Times PyTorch's training steps beside a background snapshot or publish, against idle ones.

Usage: ./dev exec python -m bench.interfaces.checkpoint_interference [--divisor N] [--repeat N]

Training has one core. Two spare cores run the rank's other threads and the nodes of two hosts, so
they both send and receive a copy, as those of one host in a job do. The source and the metadata
service have the remaining cores. The time for which `save` blocks is not part of a step.
"""

import argparse
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

from bench.interfaces.checkpoint_manager import (
    DEVICE,
    create_dense_state,
    delete_versions,
    run_cluster,
)
from tidepool.torch import CheckpointManager

MIN_IDLE_SECONDS = 0.5
# The width and batch size. The first model's time is Python's, and so shows waits for the GIL.
MODELS = {"interpreter-bound": (16, 2), "compute-bound": (256, 4)}


def create_training_step(width: int, batch_size: int) -> Callable[[], None]:
    layer = torch.nn.TransformerEncoderLayer(width, 4, 4 * width, batch_first=True, device=DEVICE)
    model = torch.nn.TransformerEncoder(layer, 4, enable_nested_tensor=False)
    optimizer = torch.optim.AdamW(model.parameters())
    inputs = torch.randn(batch_size, width // 4, width, device=DEVICE)

    def run_step() -> None:
        (loss := model(inputs).square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        loss.item()

    return run_step


def pin_threads(process_id: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{process_id}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


def read_sleep_clock() -> float:
    """Returns seconds that advance only while this thread sleeps, as it does for the GIL."""
    queued_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    return time.perf_counter() - time.thread_time() - queued_ns / 1e9


def time_steps(run_step: Callable[[], None], is_done: Callable[[], bool]) -> tuple[float, float]:
    """Returns the mean time of a step, and the total time."""
    start_time, step_count = time.perf_counter(), 0
    while step_count == 0 or not is_done():
        run_step()
        step_count += 1
    seconds = time.perf_counter() - start_time
    return seconds / step_count, seconds


def time_idle_steps(run_step: Callable[[], None], seconds: float) -> float:
    end_time = time.perf_counter() + max(seconds, MIN_IDLE_SECONDS)
    return time_steps(run_step, lambda: time.perf_counter() > end_time)[0]


def measure_interference(
    state: dict[str, torch.Tensor], cores: list[int], repeat_count: int
) -> None:
    with (
        CheckpointManager("model", durable_every_steps=10**9) as manager,
        ThreadPoolExecutor(1) as executor,
    ):
        waits: dict[str, Callable[[], object]] = {
            "control": lambda: time.sleep(MIN_IDLE_SECONDS),
            "snapshot": manager.wait_for_snapshot,
            "publish": manager.wait,
        }
        for step in range(1, 5):
            manager.save(step, state)
            executor.submit(manager.wait_for_snapshot).result()
        pin_threads(os.getpid(), cores[1:3])
        os.sched_setaffinity(0, cores[:1])
        for model_name, dimensions in MODELS.items():
            run_step = create_training_step(*dimensions)
            time_idle_steps(run_step, 1)
            for name, wait_for_end in waits.items():
                slowdowns, durations, sleep_seconds = [], [], 0.0
                for _ in range(repeat_count):
                    before = time_idle_steps(run_step, 0)
                    if name != "control":
                        manager.save(step := step + 1, state, durable=name == "publish")
                    future = executor.submit(wait_for_end)
                    sleep_seconds -= read_sleep_clock()
                    during, seconds = time_steps(run_step, future.done)
                    sleep_seconds += read_sleep_clock()
                    future.result()
                    after = time_idle_steps(run_step, 0)
                    slowdowns.append(100 * (2 * during / (before + after) - 1))
                    durations.append(seconds)
                    if name == "publish":
                        delete_versions("model")
                print(
                    f"{model_name} steps of {before * 1000:.1f} ms beside a {name} of "
                    f"{statistics.median(durations):.2f} s: {statistics.median(slowdowns):+.1f}% "
                    f"({min(slowdowns):+.1f} to {max(slowdowns):+.1f}), "
                    f"asleep for {sleep_seconds / sum(durations):.2%}",
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--divisor", type=int, default=4, help="divides the tensors' dimensions")
    parser.add_argument("--repeat", type=int, default=5)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    state, cores = create_dense_state(arguments.divisor), sorted(os.sched_getaffinity(0))
    cores = cores[::2] + cores[1::2]  # Adjacent numbers are often threads of one core.
    size_gib = sum(tensor.nbytes for tensor in state.values()) / 2**30
    with run_cluster(size_gib) as cluster:
        for name, process in cluster.processes.items():
            is_host = name.startswith("host")
            pin_threads(process.get_pid(), cores[1:3] if is_host else cores[3:])
        print(f"{size_gib:.2f} GiB on {DEVICE}; the steps' slowdown, as median and range")
        measure_interference(state, cores, arguments.repeat)


if __name__ == "__main__":
    main()
