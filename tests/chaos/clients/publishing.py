"""The threads that change the catalog. The checker judges the errors that they suppress."""

import contextlib
import time

import tidepool
from tests.support.trees import KIB, MIB

SHARD_DATASET = "shards"
CHANGING_DATASETS = ["model", "tokens"]
CHECKPOINT_DATASET = "checkpoints"  # Only retention deletes its versions.
COMMON_KEY = "index"  # Every version has this object.

_OPTIONAL_KEYS = ["a.bin", "b.bin", "nested/c.bin", "nested/ü d", "e.bin"]
_RETAINED_VERSION_COUNT = 3


def publish_shards(context):
    if not context.client.list_versions(SHARD_DATASET):
        context.client.publish_objects(CHECKPOINT_DATASET, {COMMON_KEY: KIB})
        context.client.set_retention(CHECKPOINT_DATASET, _RETAINED_VERSION_COUNT)
        sizes = {f"shard-{index:02d}": 8 * MIB + index for index in range(16)}
        context.client.publish_objects(SHARD_DATASET, sizes | {COMMON_KEY: KIB})


def wait_for_shards(client):
    while not client.list_versions(SHARD_DATASET):
        time.sleep(0.5)


def publish_checkpoints(context):
    """Retention is set only once, before the shards, so it must survive every recovery."""
    client = context.client
    wait_for_shards(client)
    while context.wait_interval(1.5):
        sizes = _draw_sizes(context.random)
        number = client.publish_objects(CHECKPOINT_DATASET, sizes, is_checkpoint=True)
        client.list_versions(CHECKPOINT_DATASET)
        with contextlib.suppress(tidepool.TidepoolError):
            client.verify_version(CHECKPOINT_DATASET, number)


def publish_versions(context):
    methods = [_publish_alone, _publish_on_base, _publish_with_two_writers, _publish_after_restart]
    while context.wait_interval(0.7):
        with contextlib.suppress(tidepool.TidepoolError):
            context.random.choice(methods)(context, context.random.choice(CHANGING_DATASETS))


def _draw_sizes(generator):
    """Returns object sizes by key. Versions share keys and sizes, so stale bytes would fit."""
    sizes = [0, 1, 16 * KIB, 16 * KIB + 1, 100 * KIB, 100 * KIB, 300 * KIB, MIB + 5]
    keys = generator.sample(_OPTIONAL_KEYS, 3)
    return {COMMON_KEY: generator.randint(1, 9999)} | {key: generator.choice(sizes) for key in keys}


def _publish_alone(context, dataset):
    draft = context.client.begin_draft(dataset, is_checkpoint=context.random.random() < 0.5)
    draft.write_objects(_draw_sizes(context.random))
    draft.commit_version()


def _publish_on_base(context, dataset):
    """The oldest version is also the next to be deleted, possibly before its child commits."""
    if numbers := context.client.list_versions(dataset):
        draft = context.client.begin_draft(dataset, base=numbers[0])
        with contextlib.suppress(tidepool.NotFoundError):
            draft.remove_object(context.random.choice(_OPTIONAL_KEYS))
        draft.write_objects(_draw_sizes(context.random))
        context.wait_interval(0.5)
        draft.commit_version()


def _publish_with_two_writers(context, dataset):
    draft = context.client.begin_draft(dataset)
    second_writer = draft.join_as_writer("second")
    second_writer.write_objects({"second.bin": 50 * KIB})
    draft.write_objects(_draw_sizes(context.random))
    second_writer.finish_writer()
    draft.commit_version(["main", "second"])


def _publish_after_restart(context, dataset):
    """A second attempt reuses the draft name while the writer of the first one continues."""
    old_draft = context.client.begin_draft(dataset)
    old_draft.write_objects(_draw_sizes(context.random))
    if context.random.random() < 0.5:
        old_draft.finish_writer()
    draft = context.client.begin_draft(dataset, old_draft.name)
    draft.write_objects(_draw_sizes(context.random))
    with contextlib.suppress(tidepool.ConflictError):
        old_draft.commit_version()
    draft.commit_version()


def delete_versions(context):
    """Verifies each version first, so that no deletion hides a loss of acknowledged data."""
    client = context.client
    while context.wait_interval(0.4):
        dataset = context.random.choice(CHANGING_DATASETS)
        with contextlib.suppress(tidepool.TidepoolError):
            numbers = client.list_versions(dataset)
            if len(numbers) > _RETAINED_VERSION_COUNT:
                number = context.random.choice(numbers)
                client.verify_version(dataset, number)
                client.delete_version(dataset, number)
            if context.random.random() < 0.03:
                client.collect_garbage()


def change_named_pins(context):
    """All hosts use the same pin name during a period of 2 s, so their calls conflict."""
    client = context.client
    while context.wait_interval(0.25):
        dataset = context.random.choice(CHANGING_DATASETS)
        name = f"pin-{int(time.time() / 2)}"
        with contextlib.suppress(tidepool.TidepoolError):
            pins = client.list_pins(dataset)
            match context.random.choice(["create", "open", "release"]):
                case "create":
                    version = context.random.choice(["latest", *client.list_versions(dataset)])
                    client.create_pin(dataset, version, name)
                case "open":
                    name = context.random.choice([name, *pins])
                    with client.open_version(dataset, pin=name) as version:
                        version.read_all_objects()
                case "release":
                    client.release_pin(dataset, min(pins) if len(pins) > 2 else name)
