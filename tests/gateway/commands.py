"""Command lines of S3 clients for a gateway."""

import os


def make_rclone_command(gateway):
    options = ["--s3-provider=Other", "--s3-env-auth", f"--s3-endpoint={gateway.endpoint}"]
    return ["rclone", "--config", os.devnull, *options]
