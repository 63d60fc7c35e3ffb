"""The parameters and response fields of Amazon S3 that SDKs rely on."""

import shutil
import subprocess
from pathlib import Path
from urllib.parse import unquote_to_bytes
from xml.etree import ElementTree

import pytest
from botocore.exceptions import ClientError

import tidepool
from tests.support.trees import MIB, make_bytes


def publish_keys(cluster, dataset, keys):
    with tidepool.Client(cluster.client_config).publish(dataset) as draft:
        for key in keys:
            draft.write(key, b"")


@pytest.mark.parametrize("size", [0, 5, 20 * MIB + 3])
def test_the_aws_crt_downloads_an_object(signed_gateway, cluster, dataset, size):
    content = make_bytes(size)
    cluster.publish(dataset, {"key": content})
    interpreter = Path(shutil.which("aws")).with_name("python")
    program = Path(__file__).with_name("crt_download.py")
    url = f"{signed_gateway.endpoint}/{dataset}/latest/key"
    assert subprocess.check_output([interpreter, program, url]) == content


def test_an_unsatisfiable_range_reports_the_object_size(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"text"})
    response = gateway.send_request("GET", f"/{dataset}/1/key", {"Range": "bytes=4-9"})
    assert (response.status, response.headers["Content-Range"]) == (416, "bytes */4")
    assert ElementTree.fromstring(response.body).findtext("ActualObjectSize") == "4"


@pytest.mark.parametrize("content", [b"", b"text"])
def test_an_object_has_one_part(s3, cluster, dataset, content):
    cluster.publish(dataset, {"key": content})
    target = {"Bucket": dataset, "Key": "1/key"}
    assert s3.get_object(**target, PartNumber=1)["Body"].read() == content
    head = s3.head_object(**target, PartNumber=1)
    assert (head["PartsCount"], head["ContentLength"]) == (1, len(content))
    for arguments, code in [
        ({"PartNumber": 2}, "InvalidPart"),
        ({"PartNumber": 0}, "InvalidArgument"),
        ({"PartNumber": 1, "Range": "bytes=0-0"}, "InvalidRequest"),
    ]:
        with pytest.raises(ClientError, match=code):
            s3.get_object(**target, **arguments)


def test_response_overrides(s3, gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"text"})
    overrides = {
        "CacheControl": "no-cache",
        "ContentDisposition": 'attachment; filename="a b"',
        "ContentEncoding": "identity",
        "ContentLanguage": "eo",
        "ContentType": "text/html",
    }
    arguments = {f"Response{name}": value for name, value in overrides.items()}
    response = s3.get_object(Bucket=dataset, Key="1/key", **arguments)
    assert {name: response[name] for name in overrides} == overrides
    assert response["ResponseMetadata"]["HTTPHeaders"]["content-security-policy"] == "sandbox"

    query = "response-expires=0%0D%0AAdded:%20value&response-content-length=1"
    response = gateway.send_request("GET", f"/{dataset}/1/key?{query}")
    assert response.headers["Expires"] == "0  Added: value"
    assert (response.headers["Added"], response.body) == (None, b"text")


def test_every_response_has_its_own_request_id(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"text"})
    paths = ["/", f"/{dataset}", f"/{dataset}/1/key", f"/{dataset}/1/missing", "/%zz"]
    responses = [gateway.send_request("GET", path) for path in paths]
    request_ids = [response.headers["x-amz-request-id"] for response in responses]
    assert len(set(filter(None, request_ids))) == len(paths)
    error_ids = [ElementTree.fromstring(each.body).findtext("RequestId") for each in responses[3:]]
    assert error_ids == request_ids[3:]


def test_bucket_lists_are_paged(s3, cluster, dataset):
    names = [f"{dataset}-{index}" for index in range(3)]
    for name in names:
        cluster.publish(name, {"key": b""})
    pages = list(s3.get_paginator("list_buckets").paginate(Prefix=dataset, MaxBuckets=2))
    page_names = [[bucket["Name"] for bucket in page["Buckets"]] for page in pages]
    assert page_names == [names[:2], names[2:]]
    head = s3.head_object(Bucket=names[0], Key="1/key")
    assert pages[0]["Buckets"][0]["CreationDate"] == head["LastModified"]


def test_listings_name_the_owner(s3, cluster, dataset):
    cluster.publish(dataset, {"key": b""})
    owner = s3.list_buckets()["Owner"]
    assert s3.list_objects(Bucket=dataset)["Contents"][0]["Owner"] == owner
    assert s3.list_objects_v2(Bucket=dataset, FetchOwner=True)["Contents"][0]["Owner"] == owner
    assert "Owner" not in s3.list_objects_v2(Bucket=dataset)["Contents"][0]


def test_a_virtual_hosted_listing_is_refused_instead_of_empty(gateway):
    response = gateway.send_request("GET", "/?list-type=2&prefix=1/")
    assert response.status == 400
    assert b"path-style" in response.body


def list_xml_keys(gateway, path):
    root = ElementTree.fromstring(gateway.send_request("GET", path).body)
    return [entry.findtext("{*}Key") for entry in root.iterfind("{*}Contents")]


def test_xml_returns_keys_unchanged(gateway, cluster, dataset):
    keys = sorted(["a\rb", "a\r\nb", "a\nb", "\t ", "<&>]]>\"'", "&#13;", "\x7f\x85\u2028😀"])
    publish_keys(cluster, dataset, keys)
    assert list_xml_keys(gateway, f"/{dataset}?prefix=1/") == [f"1/{key}" for key in keys]


@pytest.mark.parametrize("key", ["a\x01", "a\ufffe"])
def test_a_key_outside_xml_requires_url_encoding(gateway, cluster, dataset, key):
    publish_keys(cluster, dataset, [key])
    response = gateway.send_request("GET", f"/{dataset}?prefix=1/")
    assert response.status == 400
    assert "encoding-type=url" in ElementTree.fromstring(response.body).findtext("Message")
    (encoded_key,) = list_xml_keys(gateway, f"/{dataset}?prefix=1/&encoding-type=url")
    assert unquote_to_bytes(encoded_key) == f"1/{key}".encode()


@pytest.mark.parametrize("text", ["%00", "%01", "%FF", "%EF%BF%BF", "%0D%3C"])
def test_xml_is_well_formed_for_any_request(gateway, cluster, dataset, text):
    cluster.publish(dataset, {"key": b""})
    parameters = ["prefix", "marker", "delimiter", "list-type=2&continuation-token", "max-keys"]
    paths = [f"/{text}", f"/?prefix={text}", f"/{dataset}/{text}/key", f"/{dataset}/1/{text}"]
    for path in [*paths, *(f"/{dataset}?{name}={text}" for name in parameters)]:
        response = gateway.send_request("GET", path)
        assert (ElementTree.fromstring(response.body).tag == "Error") == (response.status != 200)
