"""A cluster on this machine, with a network namespace for each simulated machine."""

import asyncio
import contextlib
import functools
import http.client
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.harness.errors import RunError
from bench.harness.layout import Port
from bench.harness.links import drop_traffic
from bench.harness.processes import run_command
from bench.harness.testbed import find_program
from tests.chaos.checker.promises import Promise
from tests.chaos.clients.recorded_client import RecordedClient
from tests.chaos.deployment import Deployment, list_roles
from tests.chaos.history import Recorder
from tests.chaos.snapshot_job import SnapshotJobController
from tests.support.cluster import send_http_request

# After a failure, a client backs off from the source for up to 1 s.
SOURCE_BACKOFF_S = 1


async def wait_until(predicate, interval_s=0.05):
    """Polls the coroutine function `predicate`. The timeout of the whole fault applies."""
    while not await predicate():
        await asyncio.sleep(interval_s)


def is_late_record(root, key, current_epoch_id):
    """Returns whether the record `key` has neither an index entry nor a copy in the current epoch.

    A change is acknowledged only after its index entry is written.
    """
    _, epoch_id, _, dataset, kind, name = key.split("/")
    entries = root.glob(f"control/index/*-{epoch_id}/{dataset}+{kind}+{name}")
    return not any(entries) and not (root / key.replace(epoch_id, current_epoch_id)).exists()


class HostClient:
    """A RecordedClient of this process whose threads are in the network namespace of `host`."""

    def __init__(self, cluster, host, name="scenario", settings=None):
        self.worker = f"{host.name}.{name}"
        self._executor = ThreadPoolExecutor(initializer=_enter_namespace, initargs=[host])
        self._client = self._executor.submit(
            RecordedClient,
            cluster.write_client_config(host, name, settings or {}),
            Recorder(cluster.directories.history, self.worker),
        ).result()
        self.library = self._client.library
        self._cluster = cluster

    def start_call(self, function, *arguments, **options):
        """Starts a blocking call on the host, and returns its future."""
        return asyncio.wrap_future(self._executor.submit(function, *arguments, **options))

    async def recover_catalog(self):
        await self.start_call(self._client.recover_catalog)
        await self.adopt_inherited_data()

    async def adopt_inherited_data(self):
        """Deletes the late records of refused changes. Any other refusal is a violation."""
        while key := await self.start_call(self._client.adopt_inherited_data):
            root = self._cluster.get_directory(self._cluster.source) / "tidepool"
            status = await self.start_call(self.library.get_cluster_status)
            self._cluster.recorder.record_assertion(
                Promise.DURABLE_PUBLISH,
                f"{key}, which prevents the adoption, is the late record of a refused change",
                is_late_record(root, key, status.epoch_id),
            )
            path = root / key
            if path.is_dir():  # An object of MinIO.
                shutil.rmtree(path)
            else:
                path.unlink()

    def __getattr__(self, name):
        """Returns the method of the RecordedClient as a function that returns a future."""
        return functools.partial(self.start_call, getattr(self._client, name))


def _enter_namespace(endpoint):
    with Path(f"/run/netns/{endpoint.name}").open() as namespace:
        os.setns(namespace, os.CLONE_NEWNET)


class LocalCluster(Deployment):
    """The programs of a run, and the primitives that faults are composed of."""

    def __init__(self, network, directories, options):
        self.recorder = Recorder(directories.history, "harness.faults")
        super().__init__(
            network,
            network.assign_endpoints(list_roles(options.hosts), [0]),
            directories,
            options.seed,
            lambda message: self.recorder.record_event("crash", message=message),
            source_kind=options.source,
            uses_tls=options.tls,
        )
        self._tls_context = self.credentials.create_tls_context()
        self.options = options
        self.random = random.Random(options.seed)
        self.programs = {}  # By endpoint and name.
        self.clients = []  # One HostClient for each host.
        self.snapshot_job = SnapshotJobController(self)

    # The link faults of the benchmark harness call these two methods of their testbed.
    def select_local(self, endpoints):
        return list(endpoints)

    async def run_command(self, endpoint, command, standard_input=""):
        await run_command(self.network.wrap_command(endpoint, command), standard_input)

    async def start_cluster(self):
        """Returns when the background load is running."""
        for endpoint in self.endpoints:
            servers = self.create_servers(endpoint, self._prepare_clock(endpoint))
            for name, program in (servers | self.create_workers(endpoint)).items():
                self.programs[endpoint, name] = program
        await self.start_programs(self.endpoints, "source", "etcd", "meta", "node")
        self.clients = [HostClient(self, host) for host in self.hosts]
        await self.start_programs(self.hosts, "shard_publisher", "reader", "writer", "interfaces")
        await self.programs[self.hosts[0], "shard_publisher"].wait_for_exit()

    def select_programs(self, endpoints, *names):
        return [
            program
            for (endpoint, name), program in self.programs.items()
            if endpoint in endpoints and name in names
        ]

    async def start_programs(self, endpoints, *names):
        for program in self.select_programs(endpoints, *names):
            await program.start_process()
        if {"source", "meta", "node"}.intersection(names):
            for endpoint in endpoints:
                await wait_until(functools.partial(self._is_healthy, endpoint))

    async def send_request(self, endpoint, port, path, **options):
        options = {"tls": self._tls_context} | options
        address = endpoint.format_address(port)
        status, body = await asyncio.to_thread(send_http_request, address, path, **options)
        if not http.HTTPStatus(status).is_success:
            raise RunError(f"{path} on {endpoint.name} returned {status}: {body!r}")
        return body

    async def is_serving(self, endpoint, path, port=Port.METRICS, **options):
        with contextlib.suppress(RunError, OSError, http.client.HTTPException):
            await self.send_request(endpoint, port, path, **options)
            return True
        return False

    async def _is_healthy(self, endpoint):
        if endpoint == self.source:
            return await self.source_tier.is_healthy(self)
        return await self.is_serving(endpoint, "/healthz")

    def list_blobs(self, dataset=""):
        directory = self.get_directory(self.source) / "tidepool/datasets" / dataset
        return [parent / name for parent, _, names in directory.walk() for name in names]

    def set_clock_offset(self, endpoint, offset_s):
        """Shifts the wall clock of the endpoint's Tidepool server. Returns the offset file."""
        path = self.directories.history / f"{endpoint.name}.clock"
        path.with_suffix(".new").write_text(f"{offset_s:+d}\n")
        return path.with_suffix(".new").replace(path)

    def record_outage(self, endpoints, recovery_s=SOURCE_BACKOFF_S):
        """Returns a context in which readers on `endpoints` are paused or lack a healthy source."""
        hosts = [endpoint.name for endpoint in endpoints]
        return self.recorder.record_operation("outage", hosts=hosts, recovery_s=recovery_s)

    @contextlib.asynccontextmanager
    async def keep_killed(self, endpoints, *names):
        programs = self.select_programs(endpoints, *names)
        with self.record_action("kill", endpoints, programs=names):
            for program in programs:
                program.kill_process()
            await asyncio.gather(*(program.wait_for_exit() for program in programs))
            yield
            await self.start_programs(endpoints, *names)

    @contextlib.asynccontextmanager
    async def keep_paused(self, endpoints, *names):
        programs = self.select_programs(endpoints, *names)
        with self.record_action("pause", endpoints, programs=names):
            for program in programs:
                program.send_signal(signal.SIGSTOP)
            yield
            for program in programs:
                program.send_signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def drop_packets(self, senders, receivers):
        with self.record_action("drop", senders, receivers=[each.name for each in receivers]):
            async with drop_traffic(self, senders, receivers):
                yield

    @contextlib.asynccontextmanager
    async def keep_partitioned(self, first_side, second_side):
        async with (
            self.drop_packets(first_side, second_side),
            self.drop_packets(second_side, first_side),
        ):
            yield

    @contextlib.asynccontextmanager
    async def limit_source(self, **limits):
        with self.record_outage(self.hosts):
            async with self.source_tier.apply_limits(self, limits):
                yield

    def record_action(self, action, endpoints, **details):
        targets = [endpoint.name for endpoint in endpoints]
        return self.recorder.record_operation("action", action=action, targets=targets, **details)

    def _prepare_clock(self, endpoint):
        """Returns the command prefix that makes a program follow `set_clock_offset`."""
        library = Path(find_program("tidepool")).with_name("libclock_offset.so")
        offset_path = self.set_clock_offset(endpoint, 0)
        return [
            "env",
            f"LD_PRELOAD={library.resolve(strict=True)}",
            f"CLOCK_OFFSET_FILE={offset_path}",
        ]
