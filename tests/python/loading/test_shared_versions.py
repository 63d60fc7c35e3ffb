import numpy as np
import pytest

import tidepool
from tidepool.torch import TokenWindowDataset

TOKENS = np.arange(10, dtype=np.uint16)


def test_datasets_of_one_path_share_a_pin_until_each_has_closed_it(
    client, dataset, publish_objects
):
    publish_objects({"0.bin": TOKENS}).close()
    *others, last = [TokenWindowDataset(dataset, 10) for _ in range(20)]
    assert len(client.list_pins(dataset)) == 1
    for other in others:
        other.version.close()
    assert last.get_samples()[0].tolist() == TOKENS.tolist()
    last.version.close()
    with pytest.raises(tidepool.CancelledError):
        last.version.read("0.bin")
    assert TokenWindowDataset(dataset, 10).get_samples()[0].tolist() == TOKENS.tolist()


def test_each_dataset_resolves_latest_again(dataset, publish_objects):
    datasets = []
    for _ in range(2):
        publish_objects({"0.bin": TOKENS}).close()
        datasets.append(TokenWindowDataset(dataset, 10))
    assert [item.version.number for item in datasets] == [1, 2]
