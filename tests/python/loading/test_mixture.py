import copy
import itertools
import json
import types

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from accelerate.data_loader import prepare_data_loader
from hypothesis import given, settings
from hypothesis import strategies as st

import tidepool
from tidepool.loading._interleaving import assign_draws, count_draws
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset

SIZES = {"web": 200, "code": 17, "math": 90}
FIRST_TOKENS = {"web": 0, "code": 1000, "math": 2000}
WEIGHTS = {"web": 0.7, "code": 0.3}


@pytest.fixture
def version(publish_objects):
    return publish_objects(
        {name: np.arange(size, dtype="u2") + FIRST_TOKENS[name] for name, size in SIZES.items()}
    )


def create_source(version, name):
    return TokenWindowDataset(version, 1, keys=[name])


def create_mixture(version, weights, **options):
    return MixtureDataset(
        {name: create_source(version, name) for name in weights}, weights, **options
    )


def read_tokens(dataset, batch_size, step_count, **options):
    loader = DataLoader(dataset, batch_size, **options)
    batches = itertools.islice(itertools.chain.from_iterable(itertools.repeat(loader)), step_count)
    return [token for batch in batches for token in batch.flatten().tolist()]


def run_job(version, weights, state, world_size, batch_size, step_count):
    """Returns the tokens of all ranks in the job's order, and the final state."""
    rank_tokens, states = [], []
    for rank in range(world_size):
        mixture = create_mixture(version, weights, rank=rank, world_size=world_size)
        if state:
            mixture.load_state_dict(state)
        rank_tokens.append(read_tokens(mixture, batch_size, step_count))
        states.append(json.loads(json.dumps(mixture.state_dict())))
    assert all(state == states[0] for state in states)
    return list(itertools.chain(*zip(*rank_tokens, strict=True))), states[0]


def select_tokens(tokens, name):
    return [token for token in tokens if token // 1000 * 1000 == FIRST_TOKENS[name]]


@settings(max_examples=100, derandomize=True, database=None, deadline=None)
@given(
    weights=st.lists(st.just(0.0) | st.floats(0.001, 100), min_size=1, max_size=9).filter(any),
    start=st.sampled_from([0, 2**30 - 100, 2**50]),
)
def test_draws_follow_the_weights_and_leave_no_gap(weights, start):
    draws = np.arange(start, start + 300, dtype=np.uint64)
    before, after = count_draws(start, weights, 0), count_draws(start + 300, weights, 0)
    assigned = {source: counts.tolist() for source, _, counts in assign_draws(draws, weights, 0)}
    assert sum(after) == start + 300
    for source, weight in enumerate(weights):
        assert assigned.get(source, []) == list(range(before[source], after[source]))
        assert abs(after[source] - before[source] - 300 * weight / sum(weights)) <= 4
        assert weight or not after[source]


def test_each_rank_gets_each_source(version):
    tokens = read_tokens(
        create_mixture(version, {"web": 1, "math": 1}, rank=0, world_size=2), 100, 1
    )
    assert 35 <= len(select_tokens(tokens, "web")) <= 65


def test_mixture_order_is_stable(version):
    """Saved states depend on it."""
    assert read_tokens(create_mixture(version, WEIGHTS), 8, 1) == [
        97,
        1010,
        174,
        149,
        160,
        115,
        1000,
        46,
    ]


def test_state_resumes_at_any_world_size(version):
    expected = read_tokens(create_mixture(version, WEIGHTS), 1, 200, num_workers=2)
    assert len(select_tokens(expected, "code")) in (59, 60, 61)
    tokens, state = [], None
    for world_size, batch_size, step_count in [(2, 4, 5), (3, 5, 4), (1, 10, 10)]:
        part, state = run_job(version, WEIGHTS, state, world_size, batch_size, step_count)
        tokens += part
    assert tokens == expected


def test_each_source_continues_after_the_weights_change(version):
    tokens, state = [], None
    for weights, world_size in [
        (WEIGHTS, 2),
        ({"web": 1, "code": 4}, 3),
        ({"web": 1, "math": 1}, 1),
        ({"web": 0, "math": 1, "code": 2}, 4),
        ({"web": 0, "math": 1, "code": 2}, 2),
    ]:
        part, state = run_job(version, weights, state, world_size, 3, 5)
        for name, weight in weights.items():
            expected_count = len(part) * weight / sum(weights.values())
            assert abs(len(select_tokens(part, name)) - expected_count) <= 2
        tokens += part
    for name in SIZES:
        source_tokens = select_tokens(tokens, name)
        assert source_tokens == read_tokens(create_source(version, name), 1, len(source_tokens))


def test_sources_continue_across_epochs_of_the_mixture(version):
    tokens = read_tokens(create_mixture(version, WEIGHTS), 1, 500)
    for name in WEIGHTS:
        source_tokens = select_tokens(tokens, name)
        assert source_tokens == read_tokens(create_source(version, name), 1, len(source_tokens))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an evaluation makes the same calls")
@pytest.mark.parametrize("is_created_first", [False, True])
def test_second_mixture_continues_the_same_datasets(version, is_created_first):
    sources = {name: create_source(version, name) for name in WEIGHTS}
    first, weights = MixtureDataset(sources, WEIGHTS), {"web": 1, "code": 1}
    early = MixtureDataset(sources, weights)
    tokens = read_tokens(first, 4, 5)
    second = early if is_created_first else MixtureDataset(sources, weights)
    tokens = select_tokens(tokens + read_tokens(second, 4, 5), "web")
    assert tokens == read_tokens(create_source(version, "web"), 1, len(tokens))


@pytest.mark.parametrize("scenario", ["copies", "set_epoch", "equal_weights", "preview"])
def test_second_mixture_starts_again(version, scenario):
    sources = {name: create_source(version, name) for name in WEIGHTS}
    weights = WEIGHTS if scenario == "equal_weights" else {"web": 1, "code": 1}
    read_tokens(MixtureDataset(sources, WEIGHTS), 4, 1 if scenario == "preview" else 5)
    for name, source in sources.items():
        if scenario == "copies":
            sources[name] = copy.copy(source)
        elif scenario == "set_epoch":
            source.set_epoch(0)
    expected = read_tokens(create_mixture(version, weights), 4, 5)
    assert read_tokens(MixtureDataset(sources, weights), 4, 5) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an evaluation makes the same calls")
def test_dataset_continues_after_a_mixture_has_read_it(version):
    source = create_source(version, "web")
    tokens = read_tokens(MixtureDataset({"": source}, {"": 1}), 4, 3) + read_tokens(source, 4, 3)
    assert tokens == read_tokens(create_source(version, "web"), 4, 6)


def test_source_starts_at_its_own_position(version):
    source = create_source(version, "web")
    tokens = read_tokens(source, 4, 3) + read_tokens(MixtureDataset({"": source}, {"": 1}), 4, 3)
    assert tokens == read_tokens(create_source(version, "web"), 4, 6)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_distributed_checkpoint_loads_into_other_sources(version, tmp_path):
    mixture = create_mixture(version, WEIGHTS)
    tokens = select_tokens(read_tokens(mixture, 4, 5), "web")
    dcp.save({"data": mixture}, checkpoint_id=tmp_path)
    mixture = create_mixture(version, {"web": 1, "math": 1})
    dcp.load({"data": mixture}, checkpoint_id=tmp_path)
    tokens += select_tokens(read_tokens(mixture, 4, 5), "web")
    assert tokens == read_tokens(create_source(version, "web"), 1, len(tokens))


def test_state_of_a_prepared_loader_takes_other_weights_only_unprepared(version):
    def prepare_loader(weights):
        loader = DataLoader(create_mixture(version, weights), 4)
        return prepare_data_loader(loader, None, 1, 0, use_stateful_dataloader=True)

    loader, new_weights = prepare_loader(WEIGHTS), {"web": 1, "code": 0}
    tokens = torch.cat(list(itertools.islice(loader, 5))).flatten().tolist()
    resumed = prepare_loader(new_weights)
    resumed.load_state_dict(loader.state_dict())
    with pytest.raises(tidepool.InvalidArgumentError, match="other weights"):
        next(iter(resumed))
    mixture = create_mixture(version, new_weights)
    mixture.load_state_dict(loader.state_dict())
    tokens = select_tokens(tokens, "web") + read_tokens(mixture, 4, 5)
    assert tokens == read_tokens(create_source(version, "web"), 1, len(tokens))


def test_state_of_other_content_names_the_source(version):
    mixture = MixtureDataset({"web": create_source(version, "math")}, {"web": 1})
    with pytest.raises(tidepool.InvalidArgumentError, match=r"'web'.*fingerprint"):
        mixture.load_state_dict(create_mixture(version, WEIGHTS).state_dict())


@pytest.mark.parametrize("weights", [{}, {"web": 0}, {"web": -1}, {"web": float("nan")}])
def test_invalid_weights_are_refused(version, weights):
    with pytest.raises(tidepool.InvalidArgumentError, match="weights must"):
        MixtureDataset({"web": create_source(version, "web")}, weights)


def test_integer_names_resume(version):
    def create_numbered_mixture():
        datasets = {2: create_source(version, "web"), 10: create_source(version, "code")}
        return MixtureDataset(datasets, {2: 3, 10: 1})

    first, resumed = create_numbered_mixture(), create_numbered_mixture()
    read_tokens(first, 4, 5)
    resumed.load_state_dict(first.state_dict())
    assert read_tokens(resumed, 4, 5) == read_tokens(first, 4, 5)


def test_finished_epoch_stays_finished_in_a_larger_mixture(version):
    first, grown = create_mixture(version, WEIGHTS), create_mixture(version, WEIGHTS | {"math": 1})
    tokens = read_tokens(first, len(first), 1)
    grown.load_state_dict(first.state_dict())
    grown.set_epoch(1)
    tokens = select_tokens(tokens + read_tokens(grown, 50, 1), "web")
    assert tokens == read_tokens(create_source(version, "web"), 1, len(tokens))


def test_reads_of_all_sources_start_before_one_is_awaited(version, monkeypatch):
    events, start_read = [], tidepool.Version.start_read

    def record_read(*arguments):
        events.append("start")
        read = start_read(*arguments)
        return types.SimpleNamespace(wait=lambda: events.append("wait") or read.wait())

    monkeypatch.setattr(tidepool.Version, "start_read", record_read)
    read_tokens(create_mixture(version, dict.fromkeys(SIZES, 1)), 9, 1)
    assert events == ["start"] * 9 + ["wait"] * 9
