#!/usr/bin/env bash
# Trains the example model on hosts that each run a Tidepool node. Submit it from the repository's
# root: sbatch deploy/slurm/train.sbatch [TRAINING_ARGUMENTS]
#SBATCH --job-name=tidepool-train
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=2
#SBATCH --requeue
set -euo pipefail

export TIDEPOOL_CONFIG=${TIDEPOOL_CONFIG:-/etc/tidepool/client.toml}
export MASTER_ADDR=$SLURMD_NODENAME MASTER_PORT=29500 WORLD_SIZE=$SLURM_NTASKS

# A requeued job keeps its id, so it finds its checkpoints and its named pin of the corpus again.
# shellcheck disable=SC2016 # Each task expands its own SLURM_PROCID.
srun --kill-on-bad-exit bash -c 'RANK=$SLURM_PROCID exec "$@"' bash \
  python examples/train_language_model.py --checkpoints "model-$SLURM_JOB_ID" "$@"
