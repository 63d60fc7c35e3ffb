"""Each format trains through a kill and a resume at another world size."""

import itertools
import json
from pathlib import Path

from tests.support import formats
from tidepool import loading

JOB = Path(__file__).with_name("format_training_job.py")
FORMAT_NAMES = ("megatron", "tar", "parquet", "mds")


def read_step(rank):
    # PyTorch 2.10 reports its connections on the standard output.
    return json.loads(next(line for line in rank.stdout if not line.startswith("[Gloo]")))


def test_killed_job_resumes_with_the_samples_of_an_uninterrupted_run(
    publish_objects, dataset, start_ranks
):
    shards = {name: formats.create_numbered_objects(name) for name in FORMAT_NAMES}
    publish_objects({f"{name}/{k}": data for name in shards for k, data in shards[name].items()})
    *_, info = (loading.build_index(dataset, name, prefix=f"{name}/") for name in FORMAT_NAMES)

    def run_job(world_size, steps):
        """Returns the global batch of each format and the weights, for each step."""
        ranks, results = start_ranks(world_size, JOB, info.path, f"{dataset}-run", steps[-1]), []
        for step in steps:
            numbers, batches, weights = zip(*map(read_step, ranks), strict=True)
            assert set(numbers) == {step}
            rows = ([batch[name] for batch in batches] for name in FORMAT_NAMES)
            samples = [list(itertools.chain(*zip(*row, strict=True))) for row in rows]
            results.append((samples, weights[0]))
        for rank in ranks:
            rank.kill()
            rank.wait()
        return results

    datasets = (formats.create_dataset(loading, n, info.path, prefix=f"{n}/") for n in FORMAT_NAMES)
    loaders = [loading.Loader(item, 12, drop_last=True, collate_fn=list) for item in datasets]
    expected, weights = [], [0] * len(loaders)
    for step, batches in zip(range(1, 15), zip(*loaders, strict=True), strict=False):
        samples = [[list(formats.describe_sample(item)) for item in batch] for batch in batches]
        weights = [w + step * sum(map(sum, s)) for w, s in zip(weights, samples, strict=True)]
        expected.append((samples, weights))
    assert loaders[0].get_epoch(13) == 1

    assert run_job(2, range(1, 6)) == expected[:5]
    assert run_job(3, range(4, 15)) == expected[3:]
