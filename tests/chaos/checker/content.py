"""Compares what readers received with what publishers sent."""

from collections import defaultdict

from tests.chaos.checker.promises import Promise, Violation
from tests.chaos.history import generate_content, summarize_bytes


def check_reads(history, versions):
    reads_by_object = defaultdict(list)
    for read in history.select_successes("read"):
        objects = versions.get_objects(read.arguments["dataset"], read.arguments["version"])
        if expected := objects.get(read.arguments["key"]):
            reads_by_object[expected].append(read)
        else:
            yield Violation(Promise.EXACT_BYTES, "the object was never published", read)

    for expected, reads in reads_by_object.items():
        content = memoryview(generate_content(*expected))
        for read in reads:
            offset, length = read.arguments["offset"], read.arguments["length"]
            summary = summarize_bytes(content[offset : offset + length])
            if read.result != summary:
                yield Violation(Promise.EXACT_BYTES, f"expected {summary}", read)


def check_listings(history, versions):
    for listing in history.select_successes("list_objects"):
        objects = versions.get_objects(listing.arguments["dataset"], listing.arguments["version"])
        sizes = {key: expected.size for key, expected in objects.items()}
        if listing.result["sizes"] != sizes:
            yield Violation(Promise.PIN_ISOLATION, f"expected the objects {sizes}", listing)


def check_source_copies(history, versions):
    """`tidepool verify` bypasses the caches, and must have read the whole version."""
    for verify in history.select_successes("verify"):
        objects = versions.get_objects(verify.arguments["dataset"], verify.result["version"])
        total_bytes = sum(expected.size for expected in objects.values())
        if verify.result["damaged_objects"] or verify.result["total_bytes"] != total_bytes:
            description = f"expected {total_bytes} intact bytes in the source tier"
            yield Violation(Promise.DURABLE_PUBLISH, description, verify)


def check_released_buffers(history):
    for inspection in history.select_operations("inspect_buffers"):
        if inspection.arguments["modified_count"]:
            description = "a buffer was modified after its read had ended"
            yield Violation(Promise.EXACT_BYTES, description, inspection)
