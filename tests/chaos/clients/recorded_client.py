"""Wrappers of the Python package and the CLI that record each call and its outcome."""

import contextlib
import json
import re
import time
import uuid

import tidepool
from tests.chaos.clients.recorded_version import LibraryVersion
from tests.chaos.history import generate_content
from tests.support.cluster import run_tidepool
from tidepool.errors import create_error


def retry_call(function, *arguments, **options):
    """Repeats the call until it succeeds or fails with an error that is not retryable."""
    while True:
        with contextlib.suppress(tidepool.RetryableError):
            return function(*arguments, **options)
        time.sleep(0.2)


def parse_command_output(stdout, stderr):
    """Returns the result of a command with --json, or raises its error."""
    document = json.loads(stdout or stderr.splitlines()[-1])
    if "error" in document:
        raise create_error(document["error"]["code"], document["error"]["message"])
    return document


class RecordedClient:
    """Thread-safe. Its methods repeat a call after a retryable error, and record each call."""

    def __init__(self, config_path, recorder):
        self.config_path = config_path
        self.recorder = recorder
        self.library = tidepool.Client(config_path)

    def call_recorded(self, kind, function, describe_value=lambda _: {}, **arguments):
        """Returns `function()`, and records `describe_value` of it as the result."""

        def call_once():
            with self.recorder.record_operation(kind, **arguments) as result:
                value = function()
                result.update(describe_value(value))
            return value

        return retry_call(call_once)

    def run_command(self, *arguments):
        process = run_tidepool(*arguments, "--json", "--config", self.config_path, exit_code=None)
        return parse_command_output(process.stdout, process.stderr)

    def open_version(self, dataset, version="latest", pin=None):
        handle = self.call_recorded(
            "open",
            lambda: self.library.open(f"{dataset}@{version}", pin=pin),
            lambda opened: {"version": opened.number, **_describe_drafts([opened.info])},
            dataset=dataset,
            version=version,
            pin=pin,
        )
        return LibraryVersion(self.recorder, handle)

    def begin_draft(self, dataset, name=None, base=None, is_checkpoint=False, attempt=None):
        attempt = attempt or _generate_attempt_id()
        options = {"draft": name or attempt, "base": base, "is_checkpoint": is_checkpoint}
        handle = self.call_recorded(
            "begin",
            lambda: self.library.publish(dataset, **options),
            dataset=dataset,
            attempt=attempt,
            **options,
        )
        return RecordedDraft(self, attempt, handle)

    def publish_objects(self, dataset, sizes, **options):
        """Returns the number of a new version with the object `sizes`, by key."""
        while True:
            # On a busy machine, generating a large object takes longer than draft_timeout.
            attempt = _generate_attempt_id()
            contents = {key: generate_content(attempt, key, size) for key, size in sizes.items()}
            with contextlib.suppress(tidepool.ConflictError):
                draft = self.begin_draft(dataset, attempt=attempt, **options)
                for key, content in contents.items():
                    draft.write_object(key, content)
                return draft.commit_version()

    def list_versions(self, dataset):
        try:
            versions = self.call_recorded(
                "list_versions",
                lambda: self.library.list_versions(dataset),
                _describe_drafts,
                dataset=dataset,
            )
        except tidepool.NotFoundError:
            return []
        return [version.number for version in versions]

    def list_pins(self, dataset):
        """Returns the version number of each named pin."""

        def list_named_pins():
            pins = self.library.list_pins(dataset)
            return {pin.name: pin.version for pin in pins if pin.is_named}

        try:
            return self.call_recorded(
                "list_pins", list_named_pins, lambda pins: {"pins": pins}, dataset=dataset
            )
        except tidepool.NotFoundError:
            return {}

    def create_pin(self, dataset, version, pin):
        self.call_recorded(
            "create_pin",
            lambda: self.library.create_pin(f"{dataset}@{version}", pin),
            lambda created: {"version": created.version},
            dataset=dataset,
            version=version,
            pin=pin,
        )

    def release_pin(self, dataset, pin):
        self.call_recorded(
            "release_pin", lambda: self.library.release_pin(dataset, pin), dataset=dataset, pin=pin
        )

    def delete_version(self, dataset, version):
        self.call_recorded(
            "delete",
            lambda: self.library.delete_version(f"{dataset}@{version}"),
            dataset=dataset,
            version=version,
        )

    def set_retention(self, dataset, retain_count):
        self.call_recorded(
            "set_retention",
            lambda: self.library.set_retention(dataset, retain_count),
            dataset=dataset,
            retain_count=retain_count,
        )

    def verify_version(self, dataset, version="latest", pin=None):
        """Reads a whole version from the source tier, past every cache."""
        pin_option = ["--pin", pin] if pin else []
        self.call_recorded(
            "verify",
            lambda: self.run_command("verify", f"{dataset}@{version}", *pin_option),
            dict,
            dataset=dataset,
            version=version,
            pin=pin,
        )

    def collect_garbage(self):
        self.call_recorded("collect", self.library.collect_garbage, vars)

    def recover_catalog(self):
        self.call_recorded("recover", self.library.recover_catalog, vars)

    def adopt_inherited_data(self):
        """Returns the key of another epoch's record if that prevents the adoption, or else None.

        After an adoption, only pins and marks protect the blobs from before the last recovery.
        """
        status = self.call_recorded("status", self.library.get_cluster_status)

        def adopt_or_get_key():
            try:
                return self.library.adopt_inherited_data(status.epoch_id)
            except tidepool.ConflictError as error:
                if match := re.search(r'the catalog lacks "(control/[^"]+)"', str(error)):
                    return match[1]
                raise

        return self.call_recorded("adopt", adopt_or_get_key, lambda key: {"unmerged_key": key})


def _generate_attempt_id():
    """It is also the default draft name, which must not consist of digits."""
    return "a" + uuid.uuid4().hex[:12]


def _describe_drafts(versions):
    return {"drafts": [(version.number, version.draft) for version in versions]}


class RecordedDraft:
    def __init__(self, client, attempt, handle):
        self.name = handle.name
        self._client = client
        self._attempt = attempt
        self._handle = handle

    def join_as_writer(self, writer):
        library = self._client.library
        handle = self._call_recorded(
            "join", lambda: library.join_draft(self._handle.handle, writer)
        )
        return RecordedDraft(self._client, self._attempt, handle)

    def write_objects(self, sizes):
        for key, size in sizes.items():
            self.write_object(key, generate_content(self._attempt, key, size))

    def write_object(self, key, content):
        self._call_recorded(
            "write", lambda: self._handle.write(key, content), key=key, size=len(content)
        )

    def remove_object(self, key):
        self._call_recorded("remove", lambda: self._handle.remove(key), key=key)

    def finish_writer(self):
        self._call_recorded("finish", self._handle.finish)

    def commit_version(self, writers=()):
        return self._call_recorded(
            "commit", lambda: self._handle.commit(writers), lambda info: {"version": info.number}
        ).number

    def _call_recorded(self, *arguments, **options):
        return self._client.call_recorded(*arguments, attempt=self._attempt, **options)
