"""Writes an object to standard output with the AWS CRT. Runs in the AWS CLI's environment."""

import sys
from urllib.parse import urlsplit

from awscrt import auth, http, s3

url = urlsplit(sys.argv[1])
client = s3.S3Client(
    region="us-east-1",
    tls_mode=s3.S3RequestTlsMode.DISABLED,
    signing_config=s3.create_default_s3_signing_config(
        region="us-east-1", credential_provider=auth.AwsCredentialsProvider.new_environment()
    ),
)
client.make_request(
    type=s3.S3RequestType.GET_OBJECT,
    request=http.HttpRequest("GET", url.path, http.HttpHeaders([("Host", url.netloc)])),
    on_body=lambda chunk, **_: sys.stdout.buffer.write(chunk),
).finished_future.result()
