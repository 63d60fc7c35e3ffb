"""Flattens a nested state into the named leaves of `torch.distributed.checkpoint`."""

import contextlib
import copy
import functools
import pickle
from collections import Counter, OrderedDict, UserDict, defaultdict
from collections.abc import Iterable, Mapping, MutableMapping
from typing import Any, NamedTuple

import torch

from tidepool.errors import InvalidArgumentError
from tidepool.torch._manager.host_memory import view_bytes
from tidepool.torch._manager.index import CONTAINERS_NAME, ItemPath, PathElement, format_name
from tidepool.torch._manager.value_hash import hash_value

# By path, a pickle of an empty container of the same type if that is possible, and the keys.
type Containers = dict[ItemPath, tuple[bytes | None, list[str | int]]]

_SCALAR_TYPES = frozenset({int, float, str, bool, bytes, type(None)})
_EMPTY_CONTAINERS: dict[type, bytes] = {
    kind: pickle.dumps(kind(), protocol=5) for kind in (dict, list, tuple, OrderedDict, Counter)
}


class Leaf(NamedTuple):
    path: ItemPath
    value: Any


def _is_stateful(value: Any) -> bool:
    return isinstance(value, torch.Generator) or (
        hasattr(value, "state_dict")
        and hasattr(value, "load_state_dict")
        and not isinstance(value, type)
    )


def _has_builtin_state(stateful: Any) -> bool:
    """Return whether its `state_dict` is one of PyTorch's that have no side effect."""
    module_name = getattr(getattr(stateful, "state_dict", None), "__module__", None) or ""
    is_builtin = module_name.startswith(("torch.nn.modules.", "torch.optim."))
    return is_builtin or isinstance(stateful, torch.Generator)


def _has_live_object(value: Any, tensor_type: type | tuple[()] = torch.Tensor) -> bool:
    """Return whether `value` is or has an object that a restore must fill in place."""
    if isinstance(value, tensor_type) or _is_stateful(value):
        return True
    children = value.values() if isinstance(value, Mapping) else value
    return isinstance(value, Mapping | list | tuple) and any(
        _has_live_object(child, tensor_type)
        for child in children
        if type(child) not in _SCALAR_TYPES
    )


def _is_branch(name: str, value: Any, is_inside_stateful: bool) -> bool:
    """Return whether the children of `value` are separate items."""
    if isinstance(value, Mapping):
        if all(isinstance(key, str) or type(key) is int for key in value):
            return bool(value)
        if not is_inside_stateful and _has_live_object(value, tensor_type=()):
            raise InvalidArgumentError(
                f"{name!r} has stateful objects, so its keys must be str or int"
            )
        return False
    if isinstance(value, list):
        return any(
            isinstance(child, Mapping) or _has_live_object(child) or _is_branch(name, child, True)
            for child in value
            if type(child) not in _SCALAR_TYPES
        )
    return isinstance(value, tuple) and not is_inside_stateful and _has_live_object(value)


def _normalize_key(key: str | int) -> str | int:
    """Return the plain string that a member of a string enumeration equals."""
    return str.__str__(key) if isinstance(key, str) else key


class _EmptyNamedTuple:
    """Unpickles as a `tuple_type`, without the validation in a subclass's `__new__`."""

    def __init__(self, tuple_type: Any, field_count: int) -> None:
        self._reduction = getattr(tuple_type, "_make", tuple_type), ([None] * field_count,)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


@functools.lru_cache(maxsize=256)
def _pickle_named_tuple(tuple_type: Any, field_count: int) -> bytes | None:
    """Return a pickle of an instance whose fields are None, unless the class is local."""
    with contextlib.suppress(pickle.PicklingError, AttributeError):
        return pickle.dumps(_EmptyNamedTuple(tuple_type, field_count), protocol=5)
    return None


def _pickle_empty_container(container: Any) -> bytes | None:
    if isinstance(container, tuple) and hasattr(container, "__match_args__"):
        tuple_type: type = type(container)
        return _pickle_named_tuple(tuple_type, len(container))
    if type(container) is defaultdict:
        with contextlib.suppress(pickle.PicklingError, AttributeError):  # It has a lambda.
            return pickle.dumps(defaultdict(container.default_factory), protocol=5)
    return _EMPTY_CONTAINERS.get(type(container))


def _get_key(element: PathElement) -> str | int:
    return element[0] if isinstance(element, tuple) else element


def _create_container(path: ItemPath, element: PathElement, containers: Containers) -> Any:
    if path not in containers:  # Only other ranks have saved it.
        return [] if isinstance(element, int) else {}
    if (content := containers[path][0]) is None:
        raise InvalidArgumentError(
            f"cannot create the container {format_name(path)!r}, which has a custom type: add an "
            "instance to the state"
        )
    return pickle.loads(content)


def _replace_descendant(node: Any, leaf: Leaf, depth: int, containers: Containers) -> Any:
    """Return `node`, which is at `depth` on the path of `leaf`, with that leaf's value."""
    if depth == len(leaf.path):
        return leaf.value
    element = leaf.path[depth]
    if not isinstance(node, list | tuple if isinstance(element, int) else MutableMapping):
        node = _create_container(leaf.path[:depth], element, containers)
    if not isinstance(element, int):
        key = _get_key(element)
        node[key] = _replace_descendant(node.get(key), leaf, depth + 1, containers)
        return node
    children = node if isinstance(node, list) else list(node)
    children.extend([None] * (element + 1 - len(children)))
    children[element] = _replace_descendant(children[element], leaf, depth + 1, containers)
    return node if children is node else getattr(node, "_make", type(node))(children)


def _order_keys(mapping: dict[Any, Any], saved_keys: Iterable[str | int]) -> None:
    positions = {key: position for position, key in enumerate(saved_keys)}
    keys = sorted(mapping, key=lambda key: positions.get(key, len(positions)))
    if keys != list(mapping):
        for key in keys:
            mapping[key] = mapping.pop(key)


def _fill_tensors(name: str, current: Any, saved: Any, used_addresses: set[int]) -> Any:
    """Return the pickled value `saved` with the tensors of `current`, after filling those.

    `used_addresses` are those of the tensors that already have their restored values.
    """
    if isinstance(current, torch.Tensor):
        layout = current.shape, current.dtype
        if not isinstance(saved, torch.Tensor) or (saved.shape, saved.dtype) != layout:
            raise InvalidArgumentError(
                f"{name!r} is a tensor of {current.dtype} with the shape {tuple(current.shape)}, "
                "but was saved as another value: pass None in its place to get that value"
            )
        address = current.data_ptr() if current.layout == torch.strided else 0
        if address in used_addresses and not _has_equal_content(current, saved):
            raise InvalidArgumentError(
                f"{name!r} shares its memory with another item, but was saved with other values"
            )
        used_addresses.update(filter(None, [address]))
        with torch.inference_mode(current.is_inference()), torch.no_grad():
            return current.copy_(saved)
    if not _has_live_object(current):
        return saved
    is_mapping = isinstance(current, Mapping)
    is_sequence = isinstance(saved, list | tuple)
    children: Any = list(saved) if is_sequence else saved
    for key, child in current.items() if is_mapping else enumerate(current):
        if not _has_live_object(child):
            continue
        if is_mapping:
            is_saved = isinstance(saved, MutableMapping) and key in saved
        else:
            is_saved = is_sequence and key < len(saved)
        if not is_saved:
            raise InvalidArgumentError(f"the checkpoint has no item {f'{name}.{key}'!r}")
        children[key] = _fill_tensors(f"{name}.{key}", child, children[key], used_addresses)
    return getattr(saved, "_make", type(saved))(children) if is_sequence else saved


def _has_equal_content(first: torch.Tensor, second: torch.Tensor) -> bool:
    arrays = (each.detach().to_dense().cpu() for each in (first, second))
    return torch.equal(*map(view_bytes, arrays))


class StateTree:
    """The leaves of `state`, in which each stateful object stands for its `state_dict()`.

    The leaf `CONTAINERS_NAME` has what the paths omit: the containers' types and orders.
    `omits_custom_objects` omits the stateful objects whose `state_dict()` may have a side effect.
    """

    def __init__(self, state: Mapping[str, Any], *, omits_custom_objects: bool = False) -> None:
        if not isinstance(state, Mapping) or not all(isinstance(key, str) for key in state):
            raise InvalidArgumentError(
                f"state must be a dict with string keys, such as {{'model': model}}, got "
                f"{list(state) if isinstance(state, Mapping) else type(state).__name__}"
            )
        self._containers: Containers = {}
        self.leaves = {CONTAINERS_NAME: Leaf((CONTAINERS_NAME,), self._containers)}
        self.stateful_objects: dict[ItemPath, Any] = {}
        self._root = state
        self._omits_custom_objects = omits_custom_objects
        self._states: dict[ItemPath, Any] = {}
        # By id, each mutable container or stateful object, and the paths at which it occurs.
        self._occurrences: dict[int, tuple[Any, list[ItemPath]]] = {}
        # A `state_dict` method may run collectives, so all ranks use one order.
        for key in sorted(map(str.__str__, state)):
            self._add_node((key,), key, state[key], is_inside_stateful=False)

    def _add_node(self, path: ItemPath, name: str, node: Any, is_inside_stateful: bool) -> None:
        if not is_inside_stateful and not isinstance(node, torch.Tensor) and _is_stateful(node):
            if self._omits_custom_objects and not _has_builtin_state(node):
                return
            self.stateful_objects[path], is_inside_stateful = node, True
            self._record_occurrence(path, node)
            is_generator = isinstance(node, torch.Generator)
            node = self._states[path] = node.get_state() if is_generator else node.state_dict()
        if isinstance(node, torch.Tensor) or not _is_branch(name, node, is_inside_stateful):
            if name in self.leaves:
                raise InvalidArgumentError(f"state has two items with the name {name!r}")
            self.leaves[name] = Leaf(path, node)
            return
        keys = list(map(_normalize_key, node)) if isinstance(node, Mapping) else []
        self._containers[path] = _pickle_empty_container(node), keys
        if not isinstance(node, tuple):
            self._record_occurrence(path, node)
        if not keys:
            for index, child in enumerate(node):
                self._add_node((*path, index), f"{name}.{index}", child, is_inside_stateful)
            return
        for key, child in zip(keys, node.values(), strict=True):
            child_path = (*path, key if isinstance(key, str) else (key,))
            child_name = f"{name}.{key}"
            if type(child) is torch.Tensor and child_name not in self.leaves:  # Saves a call.
                self.leaves[child_name] = Leaf(child_path, child)
            else:
                self._add_node(child_path, child_name, child, is_inside_stateful)

    def _record_occurrence(self, path: ItemPath, node: Any) -> None:
        self._occurrences.setdefault(id(node), (node, []))[1].append(path)

    def has_top_level_key(self, key: PathElement) -> bool:
        return key in self._root

    def apply_values(self, values: list[Leaf], replaced_names: Iterable[str]) -> None:
        """Assign `values`, and pass each stateful object its state.

        The leaves `replaced_names` are the containers of values, and lose their present content.
        """
        containers: Containers = dict(values).get((CONTAINERS_NAME,), {})
        values = [self._fill_leaf(leaf) for leaf in values if leaf.path != (CONTAINERS_NAME,)]
        discarded_paths = []
        for name in replaced_names:
            path, value = self.leaves[name]
            is_other_type = path in containers and containers[path][0] != _EMPTY_CONTAINERS[list]
            if type(value) is list and is_other_type:
                discarded_paths.append(path)
            elif isinstance(value, list | dict) or (
                isinstance(value, MutableMapping) and not value
            ):
                value.clear()
                self._record_occurrence(path, value)
            else:
                discarded_paths.append(path)
        self._separate_aliases(values, containers)
        for leaf in [*(Leaf(path, None) for path in discarded_paths), *values]:
            self._assign_value(leaf, containers)
        for path, (_, keys) in containers.items():
            if keys and isinstance(node := self._find_node(path), dict):
                _order_keys(node, keys)
        for path, stateful in self.stateful_objects.items():
            if isinstance(stateful, torch.Generator):
                stateful.set_state(self._states[path])
            else:
                stateful.load_state_dict(self._states[path])

    def _fill_leaf(self, leaf: Leaf) -> Leaf:
        """A mapping whose keys are not strings or integers is one value, but may have tensors."""
        current = self.leaves.get(name := format_name(leaf.path))
        if current is None or self._find_owner(leaf.path) or not _has_live_object(current.value):
            return leaf
        return Leaf(leaf.path, _fill_tensors(name, current.value, leaf.value, self._used_addresses))

    @functools.cached_property
    def _used_addresses(self) -> set[int]:
        tensors = (value for _, value in self.leaves.values() if isinstance(value, torch.Tensor))
        return {tensor.data_ptr() for tensor in tensors if tensor.layout == torch.strided} - {0}

    def _separate_aliases(self, values: list[Leaf], containers: Containers) -> None:
        """Give each path of one object its own copy, unless the paths get equal values."""
        aliases = [entry for entry in self._occurrences.values() if len(entry[1]) > 1]
        hashes: dict[ItemPath, dict[ItemPath, int]] = {
            path: {} for _, paths in aliases for path in paths
        }
        for path, value in values if hashes else ():
            for length in range(1, len(path) + 1):
                if (descendants := hashes.get(path[:length])) is not None:
                    descendants[path[length:]] = hash_value(value)
        differing = [
            (path, paths[0], node)
            for node, paths in aliases
            for path in paths[1:]
            if hashes[path] != hashes[paths[0]] or not self._has_same_tensors(node, path, paths[0])
        ]
        copies = []  # All precede the first assignment, which may change another `node`.
        for path, first_path, node in sorted(differing, key=lambda entry: len(entry[0])):
            if not isinstance(node, dict | list | UserDict) or _is_stateful(node):
                raise InvalidArgumentError(
                    f"{format_name(first_path)!r} and {format_name(path)!r} are one object, but "
                    "were saved with different values"
                )
            copies.append(Leaf(path, copy.copy(node)))
        for leaf in copies:
            self._assign_value(leaf, containers)

    def _has_same_tensors(self, node: Any, path: ItemPath, other_path: ItemPath) -> bool:
        """The load compares only shared memory, and a stateful object may return copies."""
        if self.stateful_objects.get(path) is not node:
            return True
        pairs = zip(
            self._list_plain_tensors(path), self._list_plain_tensors(other_path), strict=True
        )
        return all(a.data_ptr() == b.data_ptr() or _has_equal_content(a, b) for a, b in pairs)

    def _list_plain_tensors(self, prefix: ItemPath) -> list[torch.Tensor]:
        leaves = (value for path, value in self.leaves.values() if path[: len(prefix)] == prefix)
        return [
            each for each in leaves if type(each) is torch.Tensor and each.layout == torch.strided
        ]

    def _find_owner(self, path: ItemPath) -> ItemPath:
        """Return the path of the stateful object whose state has `path`, or else ()."""
        prefixes = (path[:length] for length in range(1, len(path) + 1))
        return next((prefix for prefix in prefixes if prefix in self._states), ())

    def _find_node(self, path: ItemPath) -> Any:
        owner = self._find_owner(path)
        node: Any = self._states[owner] if owner else self._root
        for element in path[len(owner) :]:
            if isinstance(element, int):
                is_present = isinstance(node, list | tuple) and element < len(node)
            else:
                is_present = isinstance(node, Mapping) and _get_key(element) in node
            if not is_present:
                return None
            node = node[_get_key(element)]
        return node

    def _assign_value(self, leaf: Leaf, containers: Containers) -> None:
        if owner := self._find_owner(leaf.path):
            state = self._states[owner]
            self._states[owner] = _replace_descendant(state, leaf, len(owner), containers)
        elif _replace_descendant(self._root, leaf, 0, containers) is not self._root:
            raise InvalidArgumentError(f"state must be mutable to get {format_name(leaf.path)!r}")
