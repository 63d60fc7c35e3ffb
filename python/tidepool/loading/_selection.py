"""The objects that a dataset selects from a version, and the byte ranges of their samples."""

import functools
import hashlib
import os.path
import re
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from tidepool import _native
from tidepool._native import RangeList, SampleKind
from tidepool.errors import InvalidArgumentError
from tidepool.loading._permutation import Indexes, convert_range
from tidepool.records import ObjectInfo
from tidepool.version import Version

# A prefix with more objects is never listed. Saved states depend on this limit.
_MAX_LISTED_OBJECT_COUNT = 1024
# Earlier releases wrote the `repr` of a NumPy integer argument into the layout.
_NUMPY_INTEGER_PATTERN = re.compile(r"np\.\w+\((\d+)\)")

_live_fingerprints: "weakref.WeakSet[ContentFingerprint]" = weakref.WeakSet()


class SampleLayout(NamedTuple):
    """Which samples an object has. Sizes are in bytes."""

    kind: SampleKind
    header_size: int = 0
    window_size: int = 1
    stride: int = 1
    element_size: int = 1


class SampleIndex:
    """Numbers the samples of one layout. A lookup loads the manifest pages that it lacks."""

    def __init__(self, version: Version, native: _native.SampleIndex) -> None:
        self.sample_count = native.sample_count
        self._version = version
        self._native = native

    def locate_samples(self, indexes: Indexes, timeout: float | None = None) -> RangeList:
        return self._native.locate_spans(self._version._native, indexes, None, timeout)

    def locate_blocks(self, blocks: Sequence[range], timeout: float | None = None) -> RangeList:
        """Return one range for each object that has samples of each of `blocks`."""
        begins = np.array([block.start for block in blocks], np.uint64)
        ends = np.array([block.stop for block in blocks], np.uint64)
        return self._native.locate_spans(self._version._native, begins, ends, timeout)

    def list_keys(self, indexes: range) -> list[str]:
        return [key for key, _, _ in self.locate_samples(convert_range(indexes))]


class SelectedObjects(NamedTuple):
    fingerprint: "ContentFingerprint"
    indexes: list[SampleIndex]  # One for each layout.
    example_keys: list[str]  # The non-empty `objects`, or else one for each extension.
    objects: list[ObjectInfo] | None  # None for a large prefix.
    object_count: int  # Of distinct objects. Only a large prefix counts the empty ones.


class ContentFingerprint:
    """Identifies the content and the order of selected objects.

    `text` is "content=" and a digest of their sizes and checksums. For a large prefix, it is
    "objects=" and the manifest's hash of the keys, sizes and checksums. For objects that
    were selected by their keys, `prefix` is the longest common one.
    """

    def __init__(self, version: Version, prefix: str, text: str) -> None:
        self.text = text
        self._version = version
        self._prefix = prefix
        _live_fingerprints.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return ContentFingerprint, (self._version, self._prefix, self.text)

    @functools.cached_property
    def listed_text(self) -> str:
        """The "content=" form of a prefix. Its time grows with the object count."""
        return _digest_objects(list_data_objects(self._version, self._prefix))

    def matches_prefix_text(self, text: str) -> bool:
        """Return whether the prefix has the "objects=" form `text`, and the selected content."""
        _, count, content_hash, *_ = _native.index_prefix(self._version._native, self._prefix, [])
        return text == format_prefix_text(count, content_hash) and self.listed_text == self.text


def list_data_objects(version: Version, prefix: str) -> Iterator[ObjectInfo]:
    """Yield the objects that `prefix` selects, which are never those of a stored index."""
    objects = version.list_objects(prefix)
    return (item for item in objects if not item.key.startswith(_native.INDEX_KEY_PREFIX))


def format_prefix_text(count: int, content_hash: int) -> str:
    return f"objects={count}:{content_hash:016x}"


def _digest_objects(objects: Iterable[ObjectInfo]) -> str:
    digest = hashlib.blake2b(digest_size=16)
    for _, size, checksum in objects:
        digest.update(b"%d,%d;" % (size, checksum))
    return f"content={digest.hexdigest()}"


def is_equivalent_fingerprint(saved: object, current: str) -> bool:
    """Return whether `saved` is `current` with its `ContentFingerprint` in the other form.

    An order is pickled for each batch in some loaders, so it cannot refer to its version.
    """
    text, _, layout = current.partition(" ")
    saved_text, _, saved_layout = str(saved).partition(" ")
    if _NUMPY_INTEGER_PATTERN.sub(r"\1", saved_layout) != _NUMPY_INTEGER_PATTERN.sub(r"\1", layout):
        return False
    if saved_text == text and text.startswith(("content=", "objects=")):
        return True
    matches = (item for item in list(_live_fingerprints) if item.text == text)
    if text.startswith("content=") and saved_text.startswith("objects="):
        open_matches = (item for item in matches if item._version._open_count > 0)
        return any(item.matches_prefix_text(saved_text) for item in open_matches)
    if not (text.startswith("objects=") and saved_text.startswith("content=")):
        return False
    match = max(matches, key=lambda item: item._version._open_count, default=None)
    return match is not None and saved_text == match.listed_text


def select_objects(
    version: Version, prefix: str, keys: Iterable[str] | None, layouts: Sequence[SampleLayout]
) -> SelectedObjects:
    """Select the objects that `keys` name, or else those whose keys start with `prefix`."""
    objects: list[ObjectInfo] | None = None
    if keys is None:
        indexes, count, content_hash, names, _ = _native.index_prefix(
            version._native, prefix, layouts
        )
        text = format_prefix_text(count, content_hash)
        if count <= _MAX_LISTED_OBJECT_COUNT:
            objects = list(list_data_objects(version, prefix))
    elif prefix:
        raise InvalidArgumentError("prefix and keys are mutually exclusive")
    else:
        # Each process iterates a set in another order.
        names = sorted(keys) if isinstance(keys, set | frozenset) else list(keys)
        objects = list(map(version.stat, names))
        indexes = _native.index_keys(version._native, names, layouts)
        prefix = os.path.commonprefix([item.key for item in objects])
    if objects is not None:
        text, names = _digest_objects(objects), [item.key for item in objects if item.size]
        count = len(set(names))
    return SelectedObjects(
        ContentFingerprint(version, prefix, text),
        [SampleIndex(version, index) for index in indexes],
        names,
        objects,
        count,
    )
