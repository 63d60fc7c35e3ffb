"""The ranks of each attempt of a job read one version in one order, or raise."""

import contextlib
import functools
import json
import pickle
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
import torch.distributed as dist

import tidepool
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset, _job_store, _ranks

JOB_SCRIPT = Path(__file__).with_name("rank_agreement_job.py")
SAMPLE_COUNT = 16


@pytest.fixture
def version(publish_objects):
    shards = np.split(np.arange(SAMPLE_COUNT, dtype=np.uint16), 2)
    return publish_objects(dict(zip("ab", shards, strict=True)))


def run_job(start_ranks, dataset, scenario):
    outputs = [
        process.communicate()[0] for process in start_ranks(2, JOB_SCRIPT, dataset, scenario)
    ]
    return [json.loads(output.splitlines()[-1]) for output in outputs]


def test_ranks_compare_everything_that_determines_the_order(version, start_ranks):
    results = run_job(start_ranks, version.dataset, "arguments")
    for result in results:
        for name in ("weights", "keys", "seed", "shuffle"):
            assert "different orders" in result[name], name
        assert sorted(result["unsplit"]) == list(range(SAMPLE_COUNT))
    assert any("different positions" in result["state"] for result in results)
    assert len({*results[0]["equal"], *results[1]["equal"]}) == SAMPLE_COUNT - 4


def test_late_rank_opens_the_version_that_retention_deleted(client, version, start_ranks):
    client.set_retention(version.dataset, 1)
    first, second = run_job(start_ranks, version.dataset, "retention")
    assert sorted(first + second) == list(range(SAMPLE_COUNT))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="independent ranks make equal calls")
def test_ranks_of_the_only_replica_open_one_version(version, start_ranks):
    expected = list(map(int, DataLoader(TokenWindowDataset(version, 1))))
    assert run_job(start_ranks, version.dataset, "replica") == [expected, expected]


def test_ranks_resume_after_a_hook_of_one_has_read_examples(version, start_ranks):
    first, second = run_job(start_ranks, version.dataset, "hook")
    expected = list(map(int, DataLoader(TokenWindowDataset(version, 1))))
    assert (first, second) == (expected[4::2], expected[5::2])


def test_trainers_compare_their_starts_but_not_one_ranks_examples(version, start_ranks):
    results = run_job(start_ranks, version.dataset, "trainer")
    expected = list(map(int, DataLoader(TokenWindowDataset(version, 1))))
    assert [result["equal"] for result in results] == [expected[4::2], expected[5::2]]
    assert any("different positions" in result["different"] for result in results)


def test_ranks_resume_after_one_has_read_a_copy(version, start_ranks):
    first, second = run_job(start_ranks, version.dataset, "copy")
    expected = list(map(int, DataLoader(TokenWindowDataset(version, 1))))
    assert (first, second) == (expected[4::2], expected[5::2])


def test_dispatching_loader_skips_the_batches_of_every_rank(version, start_ranks):
    expected = [list(range(6 + rank, SAMPLE_COUNT, 2)) for rank in range(2)]
    assert run_job(start_ranks, version.dataset, "dispatch") == expected


def test_stateful_loader_resumes_from_the_last_batch_unless_it_dispatches(version, start_ranks):
    loader = DataLoader(TokenWindowDataset(version, 1))
    loader.set_epoch(1)
    expected = list(map(int, loader))
    for rank, (message, tokens) in enumerate(run_job(start_ranks, version.dataset, "stateful")):
        assert "dispatch_batches=False" in message
        assert tokens == expected[rank::2]


def test_stateful_dispatcher_refuses_a_pass_but_no_save(
    version, start_ranks, tmp_path, monkeypatch
):
    monkeypatch.setenv("CHECKPOINT_DIRECTORY", str(tmp_path))
    for message in run_job(start_ranks, version.dataset, "save"):
        assert "use_stateful_dataloader=False" in message
    assert (tmp_path / "checkpoints/checkpoint_1/custom_checkpoint_0.pkl").exists()


def test_stateful_dispatcher_loads_no_state(version, start_ranks):
    loader = DataLoader(TokenWindowDataset(version, 1))
    loader.set_epoch(1)
    expected = list(map(int, loader))
    for rank, result in enumerate(run_job(start_ranks, version.dataset, "dispatcher_state")):
        assert ["use_stateful_dataloader=False" in item for item in result["resumes"]] == [True] * 4
        assert result["skips"][:3] == [expected[rank::2][count:] for count in (0, 3, 7)]
        assert result["is_ambiguous"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a sharded loader's state")
def test_sharded_loader_resumes_or_refuses_the_state_of_a_dispatcher(version, start_ranks):
    expected = list(map(int, DataLoader(TokenWindowDataset(version, 1))))
    tokens = run_job(start_ranks, version.dataset, "dispatcher_state")[0]["sharded"]
    assert tokens == expected[6::2] or "dispatch_batches" in tokens


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Accelerate raises TypeError")
def test_dispatching_loader_skips_a_whole_epoch(version, start_ranks):
    assert run_job(start_ranks, version.dataset, "dispatcher_state")[0]["skips"][-1] == []


@pytest.fixture
def enter_rank(monkeypatch):
    """A context manager that runs one rank of two on a store that outlives it, as in torchrun."""
    monkeypatch.setenv("TORCH_GLOO_LAZY_INIT", "1")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    store = dist.HashStore()

    @contextlib.contextmanager
    def create_group(rank, node=0, restart_count=0):
        monkeypatch.setenv("GROUP_RANK", str(node))
        monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", str(restart_count))
        dist.init_process_group("gloo", store=store, rank=rank, world_size=2)
        try:
            yield
        finally:
            dist.destroy_process_group()

    return create_group


# Each process is a rank, a node and that node's restart count.
@pytest.mark.parametrize(
    "attempts",
    [
        [[(0, 0, 0), (1, 0, 0)], [(1, 0, 1), (0, 0, 1)], [(0, 0, 2), (1, 0, 2)]],
        [[(0, 0, 0), (1, 1, 0)], [(1, 1, 0), (0, 0, 1)], [(0, 0, 1), (1, 1, 0)]],
        [[(0, 0, 0)], [(1, 0, 1), (0, 0, 1)]],
        pytest.param(
            [[(0, 0, 0)], [(1, 1, 0), (0, 0, 1)]],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the successor arrives after the timeout"
            ),
        ),
    ],
    ids=[
        "one_node",
        "different_restart_counts",
        "rank_failed_before_its_dataset",
        "node_failed_before_its_dataset",
    ],
)
def test_each_attempt_resolves_latest_once(
    dataset, publish_objects, enter_rank, attempts, monkeypatch
):
    monkeypatch.setattr(_job_store, "_ARRIVAL_TIMEOUT", timedelta(milliseconds=1))
    for processes in attempts:
        published, opened = [], []
        for process in processes:
            published.append(publish_objects({"a": np.arange(4, dtype=np.uint16)}).number)
            with enter_rank(*process):
                opened.append(TokenWindowDataset(dataset, 1).version.number)
        assert opened == published[:1] * len(processes)


@pytest.mark.parametrize("is_collected", [False, True])
def test_node_leaves_the_failed_attempt_when_a_successor_arrives(
    client, dataset, publish_objects, enter_rank, monkeypatch, is_collected
):
    def wait_until_successor_joins(store, key):
        successor.join_attempt()
        return wait_for_arrivals(store, key)

    publish_objects({"a": np.arange(4, dtype=np.uint16)}).close()
    with enter_rank(0, 0, 0):
        TokenWindowDataset(dataset, 1).version.close()
    latest = publish_objects({"a": np.arange(8, dtype=np.uint16)})
    if is_collected:
        client.delete_version(f"{dataset}@1")
        client.collect_garbage()
    with enter_rank(0, 0, 0):
        successor = _job_store.get_job_store()
    wait_for_arrivals = _job_store.wait_for_arrivals
    monkeypatch.setattr(_job_store, "wait_for_arrivals", wait_until_successor_joins)
    with enter_rank(1, 1, 1):
        assert TokenWindowDataset(dataset, 1).version.number == latest.number


def test_opens_of_one_rank_alone_follow_latest_and_leave_split_datasets_equal(
    dataset, publish_objects, enter_rank
):
    def publish_and_open(**options):
        publish_objects({"a": np.arange(4, dtype=np.uint16)})
        return TokenWindowDataset(dataset, 1, **options).version.number

    with enter_rank(0):
        assert [publish_and_open(rank=0, world_size=1) for _ in range(2)] == [1, 2]
        assert publish_and_open() == 3
    with enter_rank(1):
        assert publish_and_open() == 3


def test_unsplit_dataset_opens_after_the_host_of_the_store_has_exited(version, monkeypatch):
    monkeypatch.setenv("TORCH_GLOO_LAZY_INIT", "1")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    server = dist.TCPStore("127.0.0.1", 0, is_master=True)
    store = dist.TCPStore("127.0.0.1", server.port)
    dist.init_process_group("gloo", store=store, rank=1, world_size=2)
    try:
        del server
        opened = TokenWindowDataset(version.dataset, 1, rank=0, world_size=1).version
        assert opened.number == version.number
        with pytest.raises(tidepool.NotFoundError):
            TokenWindowDataset(f"{version.dataset}@9", 1, rank=0, world_size=1)
    finally:
        dist.destroy_process_group()


def test_ranks_without_a_process_group_need_a_fixed_version(client, version, monkeypatch):
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    latest = f"{version.dataset}@latest"
    for argument in (latest, client.open(latest)):
        dataset = TokenWindowDataset(argument, 1)
        for source in (dataset, MixtureDataset({"a": dataset}, {"a": 1})):
            with pytest.raises(tidepool.ConflictError, match=version.info.path):
                next(iter(DataLoader(source)))
    assert list(DataLoader(TokenWindowDataset(latest, 1, rank=0, world_size=1)))
    received = pickle.loads(pickle.dumps(opened := client.open(latest)))
    for argument in (opened.info.path, client.open(latest, pin="job"), received):
        assert len(list(DataLoader(TokenWindowDataset(argument, 1)))) == SAMPLE_COUNT // 2


class CountingStore(dist.Store):
    """Records the requests of one rank, and lets no wait block."""

    def __init__(self):
        super().__init__()
        self.requests, self._store = [], dist.HashStore()

    def _forward_request(self, name, *arguments):
        self.requests.append(name)
        return getattr(self._store, name)(*arguments)

    set = functools.partialmethod(_forward_request, "set")
    get = functools.partialmethod(_forward_request, "get")
    add = functools.partialmethod(_forward_request, "add")
    check = functools.partialmethod(_forward_request, "check")
    compare_set = functools.partialmethod(_forward_request, "compare_set")

    def wait(self, *_):
        self.requests.append("wait")


@pytest.mark.parametrize("dataset_count", [1, 50])
def test_store_requests_do_not_grow_with_a_mixture(version, monkeypatch, dataset_count):
    monkeypatch.setenv("TORCH_GLOO_LAZY_INIT", "1")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setattr(_ranks, "_MAX_HANDLE_WRITER_COUNT", 1)
    store = CountingStore()
    for rank in range(2):
        dist.init_process_group("gloo", store=store, rank=rank, world_size=2)
        try:
            store.requests.clear()
            datasets = {
                key: TokenWindowDataset(version.info.path, 1) for key in range(dataset_count)
            }
            list(DataLoader(MixtureDataset(datasets, dict.fromkeys(datasets, 1))))
        finally:
            dist.destroy_process_group()
    assert len(store.requests) - store.requests.count("set") <= 14
