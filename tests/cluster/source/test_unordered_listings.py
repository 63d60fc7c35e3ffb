"""Imports from a store that lists by directory, as SeaweedFS does: en/ precedes en-GB/."""

from urllib.parse import parse_qsl, urlsplit

import pytest

import tidepool
from tests.support.s3_proxy import ForwardingHandler, create_public_bucket, run_s3_proxy

KEYS = [
    *(f"en/{index:04}" for index in range(950)),
    *(f"en-GB/{index:04}" for index in range(100)),
    "en.json",
    "fr/0000",
]


def select_entries(query):
    start_after = query.get("start-after", "") * ("continuation-token" not in query)
    keys = [key for key in KEYS if key.startswith(query.get("prefix", ""))]
    keys = [key for key in keys if key.split("/")[0] > start_after.split("/")[0]]
    if "delimiter" not in query:
        return keys
    return list(dict.fromkeys("".join(key.partition("/")[:2]) for key in keys))


def make_handler_class(first_listing_length=None):
    """Only listings differ from MinIO. The first can end early, without a sign of that."""
    listing_count = 0

    class DirectoryOrderHandler(ForwardingHandler):
        def do_GET(self):  # noqa: N802
            nonlocal listing_count
            query = dict(parse_qsl(urlsplit(self.path).query))
            if "list-type" not in query:
                return self.forward_request()
            start = int(query.get("continuation-token", 0))
            listing_count += start == 0
            keys = select_entries(query)[: first_listing_length if listing_count == 1 else None]
            end = start + int(query["max-keys"])
            body = f"<IsTruncated>{str(end < len(keys)).lower()}</IsTruncated>"
            body += f"<NextContinuationToken>{end}</NextContinuationToken>" * (end < len(keys))
            for key in keys[start:end]:
                if key.endswith("/"):
                    body += f"<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>"
                    continue
                body += f"<Contents><Key>{key}</Key><Size>1</Size><ETag>1</ETag>"
                body += "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>"
            body = f"<ListBucketResult>{body}</ListBucketResult>".encode()
            self.send_response_only(200)
            self.send_header("content-length", len(body))
            self.end_headers()
            return self.wfile.write(body)

    return DirectoryOrderHandler


@pytest.fixture(scope="module")
def bucket(minio):
    name, client = create_public_bucket(minio), minio.make_client()
    for key in KEYS:
        client.put_object(Bucket=name, Key=key, Body=b"1")
    return name


@pytest.fixture
def run_import(start_cluster, minio, bucket):
    """Returns the command's result and the cluster."""

    def run(*arguments, exit_code=0, **options):
        with run_s3_proxy(minio, lambda _: None, make_handler_class(**options)) as environment:
            root = f"--import-root=s3://{bucket}"
            cluster = start_cluster(root, host_count=0, environment=environment)
            command = ["import", "corpus", f"s3://{bucket}", *arguments]
            return cluster.run(*command, exit_code=exit_code), cluster

    return run


def test_import_has_every_key(run_import):
    _, cluster = run_import()
    with tidepool.Client(cluster.client_config).open("corpus") as version:
        assert list(version.list_keys()) == sorted(KEYS)


def test_listing_that_ends_early_is_refused(run_import):
    result, _ = run_import(first_listing_length=1010, exit_code=5)
    assert "had further objects" in result.stderr


def test_shard_boundaries_are_refused_for_entries_that_are_out_of_order(run_import):
    shard = ["--shard-index=0", "--shard-count=2", "--shard-boundaries=f"]
    draft = ["--draft=shards", "--attempt=first", "--writer=0", "--no-commit"]
    result, _ = run_import(*shard, *draft, exit_code=2)
    assert "byte order" in result.stderr


@pytest.mark.parametrize("boundary", ["en", "en.json"])
def test_range_has_the_directory_that_is_listed_before_its_boundary(
    run_import, monkeypatch, boundary
):
    monkeypatch.setitem(globals(), "KEYS", keys := ["en/0000", "en.json", "fr/0000"])
    shard = ["--shard-count=1", "--shard-index=0", f"--shard-boundaries={boundary}"]
    _, cluster = run_import(*shard, "--draft=a", "--attempt=1", "--writer=0", "--commit-writers=0")
    with tidepool.Client(cluster.client_config).open("corpus") as version:
        assert list(version.list_keys()) == sorted(keys)
