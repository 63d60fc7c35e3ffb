"""The threads that read: through the library, the S3 gateway and a mount."""

import contextlib
import os
import random
import time

import tidepool
from tests.chaos.clients.interfaces import GatewayVersion, mount_latest_version
from tests.chaos.clients.publishing import (
    CHANGING_DATASETS,
    CHECKPOINT_DATASET,
    COMMON_KEY,
    SHARD_DATASET,
    wait_for_shards,
)
from tests.chaos.clients.recorded_version import MAX_READ_LENGTH
from tests.support.servers import run_server

# About 10 s of reads, so that a buffer outlasts the pause of the peer that its read abandoned.
_BUFFER_BATCH_SIZE = 100
_ALL_DATASETS = [*CHANGING_DATASETS, CHECKPOINT_DATASET, SHARD_DATASET]


def draw_range(generator, sizes):
    """Returns a key, an unaligned offset and a length that may exceed the end of the object."""
    key = generator.choice([key for key, size in sorted(sizes.items()) if size])
    max_length = generator.choice([100, 20_000, 20_000, 300_000, MAX_READ_LENGTH])
    return key, generator.randrange(sizes[key]), generator.randint(1, max_length)


def read_random_ranges(context, version, read_count):
    sizes = version.list_objects()
    for _ in range(read_count):
        version.read_range(*draw_range(context.random, sizes))
        context.wait_interval(0.05)


def scan_shards(context):
    """Reads a dataset larger than the caches, and checks that no reply arrives in an old buffer."""
    wait_for_shards(context.client)
    with context.client.open_version(SHARD_DATASET) as version:
        sizes = version.list_objects()
        buffers = []
        while context.wait_interval(0.05):
            buffer = _read_shard_range(context, version, sizes)
            buffer[:] = bytes(len(buffer))
            buffers.append(buffer)
            if len(buffers) == 2 * _BUFFER_BATCH_SIZE:
                _inspect_buffers(context, buffers[:_BUFFER_BATCH_SIZE])
                del buffers[:_BUFFER_BATCH_SIZE]
        _inspect_buffers(context, buffers)


def _read_shard_range(context, version, sizes):
    """Returns the buffer of a read that has ended."""
    mode = context.random.choice(["alone", "herd", "herd", "announced", "cancelled"])
    # Hosts that draw from the same time-based seed read the same range, so their fetches coalesce.
    generator = random.Random(int(time.time() * 10)) if mode == "herd" else context.random
    key, offset, length = draw_range(generator, sizes)
    if mode == "announced":
        version.handle.prefetch([(key, offset, length)], needed_in=0.01)
    if mode != "cancelled":
        return version.read_range(key, offset, length)
    buffer = memoryview(bytearray(length))
    pending_read = version.handle.start_read_into(key, buffer, offset)
    context.wait_interval(0.001)
    pending_read.cancel()
    return buffer


def _inspect_buffers(context, buffers):
    modified_count = sum(buffer.tobytes() != bytes(len(buffer)) for buffer in buffers)
    context.client.recorder.record_event(
        "inspect_buffers", buffer_count=len(buffers), modified_count=modified_count
    )


def read_pinned_versions(context, mean_hold_s):
    """Holds a version before reading it, so that it may be deleted while no cache has it."""
    while context.wait_interval(0.1):
        dataset = context.random.choice([*CHANGING_DATASETS, CHECKPOINT_DATASET])
        with (
            contextlib.suppress(tidepool.TidepoolError),
            context.client.open_version(dataset) as version,
        ):
            context.wait_interval(mean_hold_s)
            read_random_ranges(context, version, read_count=6)


def read_through_gateway(context):
    options = ["--config", context.client.config_path, "--threads", 1, "--pin-timeout", "3s"]
    with run_server("gateway", "--insecure", *options) as gateway:
        while context.wait_interval(0.2):
            dataset = context.random.choice(_ALL_DATASETS)
            with contextlib.suppress(tidepool.TidepoolError):
                version = GatewayVersion(context.client, gateway, dataset, COMMON_KEY)
                read_random_ranges(context, version, read_count=8)


def read_through_mount(context):
    while os.access("/dev/fuse", os.W_OK) and context.wait_interval(0.2):
        dataset = context.random.choice(_ALL_DATASETS)
        with (
            contextlib.suppress(tidepool.TidepoolError),
            mount_latest_version(context.client, dataset) as version,
        ):
            context.wait_interval(1.5)
            read_random_ranges(context, version, read_count=12)


def read_back_versions(client):
    """Reads every visible or pinned version, from the source tier and through the caches."""
    with client.recorder.record_operation("read_back"):
        client.publish_objects("read-back", {COMMON_KEY: 1000})
        client.collect_garbage()
        listed = client.call_recorded("list_datasets", client.library.list_datasets)
        for dataset in {*_ALL_DATASETS, *(entry.name for entry in listed)}:
            # Another machine may still be deleting. The checker decides whether an error is valid.
            for number in client.list_versions(dataset):
                with contextlib.suppress(tidepool.TidepoolError):
                    client.verify_version(dataset, number)
                    with client.open_version(dataset, number) as version:
                        version.read_all_objects()
            for pin in client.list_pins(dataset):
                with contextlib.suppress(tidepool.TidepoolError):
                    client.verify_version(dataset, pin=pin)
