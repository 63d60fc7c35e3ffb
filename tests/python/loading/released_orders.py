"""Datasets whose orders are recorded in loader_states/orders.json.

That file is this program's output with the `tidepool` package and cluster of commit 1f1213b.
"""

import base64
import hashlib
import io
import itertools
import json
import pickle

import numpy as np

import tidepool
from tidepool.torch import DataLoader, MixtureDataset, ShardDataset, TokenWindowDataset

SAVED_STEP_COUNT = 3


def create_objects():
    sizes = {f"equal/{index:05}.bin": 40 for index in range(6000)}
    sizes |= {f"uneven/{index:05}.bin": index * 7919 % 101 for index in range(9000)}
    sizes |= {f"large/{index}.bin": 9_000_001 + index for index in range(8)}
    return {
        key: (np.arange(size) // 7 + number).astype(np.uint16)
        for number, (key, size) in enumerate(sizes.items())
    }


def create_mixture(version):
    prefixes = ["large/", "equal/", *(f"uneven/0{index:02}" for index in range(40))]
    datasets = {item: TokenWindowDataset(version, 8, prefix=item, seed=3) for item in prefixes}
    return MixtureDataset(datasets, {item: index % 7 for index, item in enumerate(prefixes, 1)})


CASES = {
    "all": lambda version: TokenWindowDataset(version, 16, rank=2, world_size=3),
    "equal": lambda version: TokenWindowDataset(version, 9, stride=8, prefix="equal/"),
    "uneven": lambda version: TokenWindowDataset(version, 30, stride=7, prefix="uneven/", seed=1),
    "full": lambda version: TokenWindowDataset(version, 5, prefix="un", shuffle="full"),
    "header": lambda version: TokenWindowDataset(version, 8, header_size=6, prefix="equal/0"),
    "keys": lambda version: TokenWindowDataset(
        version, 4, keys=[f"uneven/{index * 31 % 9000:05}.bin" for index in range(300)]
    ),
    "shards": lambda version: ShardDataset(version, prefix="uneven/"),
    "mixture": create_mixture,
}


def create_loader(dataset):
    return DataLoader(dataset, 100, collate_fn=list)


def digest_batches(loader, step_count):
    digest = hashlib.sha256()
    for batch in itertools.islice(loader, step_count):
        for sample in batch:
            digest.update(repr(sample if isinstance(sample, tuple) else sample.tolist()).encode())
    return digest.hexdigest()


class VersionOmittingPickler(pickle.Pickler):
    def persistent_id(self, value):
        return "version" if isinstance(value, tidepool.Version) else None


def record_case(name, version):
    loader = create_loader(dataset := CASES[name](version))
    record = {"length": len(dataset), "start": digest_batches(loader, SAVED_STEP_COUNT)}
    return record | {"state": loader.state_dict(), "remainder": digest_batches(loader, 10)}


def main():
    with tidepool.publish("released") as draft:
        for key, content in create_objects().items():
            draft.write(key, content)
    version = tidepool.open(draft.published.path)
    records = {name: record_case(name, version) for name in CASES}
    dataset, file = TokenWindowDataset(version, 4, prefix="uneven/0001"), io.BytesIO()
    VersionOmittingPickler(file).dump(dataset)
    records["pickle"] = {
        "base64": base64.b64encode(file.getvalue()).decode(),
        "start": digest_batches(create_loader(dataset), 1),
    }
    print(json.dumps(records, indent=1))


if __name__ == "__main__":
    main()
