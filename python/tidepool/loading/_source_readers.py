"""Refuses a mixture that would repeat what another mixture has read of the same dataset objects."""

from tidepool.errors import ConflictError
from tidepool.loading._mixture_order import MixtureOrder
from tidepool.loading._progress import Progress, ProgressGroup, SourceReader


def record_reader(group: ProgressGroup) -> None:
    """Record `group` as the reader of its sources, if it is a mixture's."""
    if isinstance(order := group.latest.order, MixtureOrder):
        for index, source_group in enumerate(group.sources):
            if order.sources[index].weight:
                source_group.reader = SourceReader(group, index, source_group.declared)


def require_unread_sources(group: ProgressGroup, progress: Progress) -> None:
    """Raise `ConflictError` if a mixture with other weights has read a source beyond `progress`.

    One with equal weights is the same mixture again, as an evaluation may create for each pass.
    """
    if not isinstance(order := progress.order, MixtureOrder):
        return
    indexes_by_reader: dict[Progress, list[tuple[int, int]]] = {}
    for index, source_group in enumerate(group.sources):
        reader = source_group.reader
        if reader and reader.declared is source_group.declared and order.sources[index].weight:
            indexes = indexes_by_reader.setdefault(reader.group.latest, [])
            indexes.append((index, reader.source_index))
    for other, indexes in indexes_by_reader.items():
        assert isinstance(other.order, MixtureOrder)
        if _list_weights(other.order) == _list_weights(order):
            continue
        counts = order.count_source_samples(progress.cursor)
        other_counts = other.order.count_source_samples(other.cursor)
        for index, other_index in indexes:
            if counts[index] < other_counts[other_index]:
                raise ConflictError(
                    f"another mixture has read dataset {order.sources[index].name!r} to sample "
                    f"{other_counts[other_index]}, and this one would repeat it from sample "
                    f"{counts[index]}: to continue, pass the state_dict of that mixture's loader "
                    "to load_state_dict; to start again, mix a copy.copy of each dataset"
                )


def _list_weights(order: MixtureOrder) -> list[tuple[str, float]]:
    return [(source.name, source.weight) for source in order.sources]
