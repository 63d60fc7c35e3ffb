import pytest

from tidepool.loading import build_index


@pytest.fixture
def publish_indexed(client, dataset, publish_objects):
    """A function that publishes objects to `dataset`, indexes them, and opens the result."""

    def publish_and_index(objects, format_name, **options):
        publish_objects(objects)
        return client.open(build_index(dataset, format_name, **options).path)

    return publish_and_index
