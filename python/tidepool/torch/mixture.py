"""A weighted mixture of datasets."""

from tidepool import loading
from tidepool.torch.resumable import OrderedDataset, ResumableDataset


class MixtureDataset[Sample](loading.MixtureDataset[Sample], OrderedDataset[Sample]):
    __doc__ = loading.MixtureDataset.__doc__

    _source_type = ResumableDataset
