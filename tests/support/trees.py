"""Converts between directory trees and mappings of keys to bytes."""

import random

KIB = 1 << 10
MIB = 1 << 20


def make_bytes(size, seed=0):
    return random.Random(seed).randbytes(size)


def write_tree(directory, objects):
    """Returns `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    for key, content in objects.items():
        (directory / key).parent.mkdir(parents=True, exist_ok=True)
        (directory / key).write_bytes(content)
    return directory


def read_tree(directory):
    files = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in files}
