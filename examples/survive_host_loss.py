"""Kills a training job and one of its hosts, and resumes it on a spare from a snapshot.

It runs train_language_model.py under torchrun on a temporary local cluster, and compares the losses
with those of a job that is never interrupted.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

EXAMPLES_DIRECTORY = Path(__file__).resolve().parent
STEP_COUNT = 80
FAILURE_STEP = 65  # The only durable version by then is that of step 50.
# Gives each rank the cache node of its own host.
RANK_COMMAND = (
    'hosts=($HOSTS); TIDEPOOL_CONFIG="$CLUSTER/host-${hosts[RANK]}/client.toml" exec "$@"'
)


@contextlib.contextmanager
def start_job(
    cluster: Path, hosts: list[int], *arguments: object
) -> Iterator[subprocess.Popen[str]]:
    """Run the example with one rank on each of `hosts`. Its output is a pipe."""
    command = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={len(hosts)}"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    command += ["--no-python", "bash", "-c", RANK_COMMAND, "bash", sys.executable]
    command += [str(EXAMPLES_DIRECTORY / "train_language_model.py"), *map(str, arguments)]
    variables = {"CLUSTER": str(cluster), "HOSTS": " ".join(map(str, hosts))}
    variables |= {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    with subprocess.Popen(
        command, env=os.environ | variables, stdout=subprocess.PIPE, text=True
    ) as job:
        try:
            yield job
        finally:
            kill_job(job)


def kill_job(job: subprocess.Popen[str]) -> None:
    """Send SIGKILL to torchrun and its ranks, as a crash of their hosts would."""
    if job.poll() is None:
        tasks = Path(f"/proc/{job.pid}/task").glob("*/children")
        for process_id in [
            job.pid,
            *(int(each) for path in tasks for each in path.read_text().split()),
        ]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)


def read_lines(job: subprocess.Popen[str], last_step: int | None = None) -> list[str]:
    """Return the job's messages until it ends or has printed `last_step`."""
    lines = []
    for line in job.stdout or ():
        if line.startswith(("step ", "restored ", "published ")):
            lines.append(line.strip())
        if line.startswith(f"step {last_step} "):
            return lines
    if job.wait() != 0 and job.returncode != -signal.SIGKILL:
        raise RuntimeError(f"the job has exited with code {job.returncode} after {lines[-1:]}")
    return lines


def run_demo(cluster: Path) -> None:
    environment = os.environ | {"TIDEPOOL_CONFIG": str(cluster / "client.toml")}
    publish = [sys.executable, str(EXAMPLES_DIRECTORY / "publish_corpus.py")]
    subprocess.run(publish, env=environment, check=True)
    with start_job(cluster, [0, 1], "--step-count", STEP_COUNT, "--checkpoints=reference") as job:
        expected_losses = read_lines(job)[:-1]
    print(f"An uninterrupted job on hosts 0 and 1: {expected_losses[-1]}", flush=True)

    with start_job(cluster, [0, 1], "--step-count", 10**6) as job:
        read_lines(job, FAILURE_STEP)
        os.kill(int((cluster / "host-0/pid").read_text()), signal.SIGKILL)
    print(f"The same job again: killed at step {FAILURE_STEP}, and host 0 is lost", flush=True)

    with start_job(cluster, [2, 1], "--step-count", STEP_COUNT) as job:
        restore_message, *losses, publish_message = read_lines(job)
    print(f"Restarted on hosts 2 and 1: {restore_message}, {publish_message}")
    if losses != expected_losses[int(restore_message.split()[-1]) :]:
        sys.exit(f"The losses differ: {losses}")
    print(f"All {len(losses)} further losses are equal: {losses[-1]}")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Path(directory, "cluster")
        options = ["--hosts=3", "--memory=256MiB", "--flash=0", "--data-dir", str(cluster)]
        subprocess.run(["tidepool", "up", *options], check=True, stdout=subprocess.DEVNULL)
        try:
            run_demo(cluster)
        finally:
            subprocess.run(["tidepool", "down", "--data-dir", cluster], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
