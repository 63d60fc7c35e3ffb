"""Prefixes that a dataset does not list: their orders, states and checks are those of a listing."""

import base64
import io
import json
import pickle
import threading
from pathlib import Path

import numpy as np
import pytest

import tidepool
from tests.python.loading import released_orders
from tests.python.loading.released_orders import CASES, create_loader, digest_batches
from tidepool.loading._selection import SampleIndex
from tidepool.torch import DataLoader, ShardDataset, TokenWindowDataset

RECORDS = json.loads((Path(__file__).with_name("loader_states") / "orders.json").read_text())
TOKENS = np.arange(20, dtype=np.uint16)
SHARDS = {f"{index:04}.bin": TOKENS for index in range(3000)}


@pytest.fixture(scope="module")
def version(cluster):
    client = tidepool.connect(cluster.client_config)
    with client.publish("released-orders") as draft:
        for key, content in released_orders.create_objects().items():
            draft.write(key, content)
    with client.open(draft.published.path) as opened:
        yield opened


@pytest.mark.parametrize("name", CASES)
def test_order_and_state_are_those_of_the_previous_release(version, name):
    expected, record = RECORDS[name], released_orders.record_case(name, version)
    for field in ("length", "start", "remainder"):
        assert record[field] == expected[field]
    for state in (expected["state"], record["state"]):
        loader = create_loader(pickle.loads(pickle.dumps(CASES[name](version))))
        loader.load_state_dict(state)
        assert digest_batches(loader, 10) == expected["remainder"]


def test_dataset_that_the_previous_release_pickled_is_readable(version):
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, _):
            return version

    dataset = Unpickler(io.BytesIO(base64.b64decode(RECORDS["pickle"]["base64"]))).load()
    assert digest_batches(create_loader(dataset), 1) == RECORDS["pickle"]["start"]


def test_large_prefix_is_neither_listed_nor_pickled(version, monkeypatch):
    monkeypatch.delattr(tidepool.Version, "list_pages")
    for dataset in (TokenWindowDataset(version, 8), ShardDataset(version, prefix="uneven/")):
        dataset.load_state_dict(dataset.state_dict())
        next(iter(create_loader(dataset)))
        assert len(pickle.dumps(dataset)) < 10_000


def test_state_of_other_content_is_refused_in_both_forms(publish_objects):
    first = publish_objects(SHARDS)
    second = publish_objects(SHARDS | {"1500.bin": TOKENS + 1})
    for keys in (None, SHARDS):
        state = ShardDataset(first, keys=keys).state_dict()
        ShardDataset(first).load_state_dict(state)
        with pytest.raises(tidepool.InvalidArgumentError, match="fingerprint"):
            ShardDataset(second).load_state_dict(state)


def test_state_of_a_prefix_loads_only_with_the_same_keys(publish_objects):
    shards = {f"train/{index:04}.bin": TOKENS + index for index in range(1100)}
    version, keys = publish_objects(shards | {"test/0.bin": TOKENS}), list(shards)
    batches = iter(loader := DataLoader(TokenWindowDataset(version, 10, prefix="train/"), 100))
    next(batches)
    state = loader.state_dict()
    resumed = DataLoader(TokenWindowDataset(version, 10, keys=keys), 100)
    resumed.load_state_dict(state)
    assert [batch.tolist() for batch in resumed] == [batch.tolist() for batch in batches]
    for length, other_keys in [(10, keys[::-1]), (10, keys[1:]), (5, keys)]:
        with pytest.raises(tidepool.InvalidArgumentError, match="another sample order"):
            TokenWindowDataset(version, length, keys=other_keys).load_state_dict(state)


@pytest.mark.parametrize(
    ("key", "content", "message"),
    [
        ("1500.json", TOKENS, "different file types.*1500.json"),
        ("1500.bin", b"odd", "1500.*3 bytes"),
    ],
)
def test_one_invalid_object_is_refused_at_creation(publish_objects, key, content, message):
    with pytest.raises(tidepool.InvalidArgumentError, match=message):
        TokenWindowDataset(publish_objects(SHARDS | {key: content}), 10)


def test_key_outside_raw_pattern_is_refused_before_its_window_is_delivered(publish_objects):
    objects = {f"{index:04}-{'b' if index == 1501 else 'a'}.tok": TOKENS for index in range(3000)}
    samples = TokenWindowDataset(publish_objects(objects), 20, raw_pattern="*a.tok").get_samples()
    assert samples[1500].tolist() == TOKENS.tolist()
    with pytest.raises(tidepool.InvalidArgumentError, match=r"1501-b\.tok"):
        samples[1501]


def test_blocked_announcement_delays_no_batch(publish_objects, monkeypatch):
    dataset = TokenWindowDataset(publish_objects(SHARDS), 10, shuffle="full")
    is_released, locate_samples = threading.Event(), SampleIndex.locate_samples
    timeouts = []

    def block_announcer(index, indexes, timeout=None):
        if timeout:
            timeouts.append(not is_released.wait(30))
        return locate_samples(index, indexes, timeout)

    monkeypatch.setattr(SampleIndex, "locate_samples", block_announcer)
    batches = iter(DataLoader(dataset, 100))
    for _ in range(20):
        next(batches)
    is_released.set()
    assert len(list(batches)) == 40
    assert timeouts
    assert not any(timeouts)


def test_spawned_workers_read_a_large_prefix_with_numpy_arguments(version):
    options = {"stride": np.int64(7), "header_size": np.int32(0), "prefix": "uneven/", "seed": 1}
    dataset = TokenWindowDataset(version, np.int64(30), rank=0, world_size=1, **options)
    loader = DataLoader(dataset, 100, num_workers=1, multiprocessing_context="spawn")
    assert digest_batches(loader, released_orders.SAVED_STEP_COUNT) == RECORDS["uneven"]["start"]
