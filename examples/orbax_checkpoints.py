"""Trains a JAX model, and resumes from the Orbax checkpoint that an earlier run has published.

Usage: python examples/orbax_checkpoints.py DATASET STEP_COUNT
"""

import contextlib
import sys
from typing import Any

import jax
import jax.numpy as jnp
import orbax.checkpoint as ocp

import tidepool

type State = dict[str, Any]


def save_state(dataset: str, state: State) -> None:
    with (
        tidepool.publish_directory(dataset, draft=f"step-{state['step']}") as directory,
        ocp.StandardCheckpointer() as checkpointer,  # Its exit waits for the background save.
    ):
        checkpointer.save(directory / "state", jax.device_get(state))


def restore_state(dataset: str, state: State) -> State:
    with contextlib.ExitStack() as stack:
        try:
            version = stack.enter_context(tidepool.open(dataset))
        except tidepool.NotFoundError:
            return state
        directory = stack.enter_context(tidepool.open_directory(version))
        checkpointer = stack.enter_context(ocp.StandardCheckpointer())
        restored: State = checkpointer.restore(directory / "state", jax.device_get(state))
        return restored


def compute_loss(weights: Any, step: int) -> Any:
    inputs = jax.random.normal(jax.random.key(step), (32, len(weights)))
    return jnp.mean((inputs @ weights - inputs.sum(axis=1)) ** 2)


def main() -> None:
    dataset, step_count = sys.argv[1], int(sys.argv[2])
    state = restore_state(dataset, {"step": 0, "weights": jnp.zeros(16)})
    for step in range(state["step"] + 1, step_count + 1):
        loss, gradient = jax.value_and_grad(compute_loss)(state["weights"], step)
        state = {"step": step, "weights": state["weights"] - 0.05 * gradient}
        print(f"step {step} loss {loss:.8f}")
        if step % 5 == 0:
            save_state(dataset, state)


if __name__ == "__main__":
    main()
