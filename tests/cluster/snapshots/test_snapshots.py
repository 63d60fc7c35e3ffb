"""Snapshots on a real cluster. Each rank is a thread with a client of its own."""

import json
import random
import secrets
from concurrent.futures import ThreadPoolExecutor

import boto3
import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.minio import ACCESS_KEY, REGION, SECRET_KEY
from tests.support.trees import MIB
from tidepool.snapshots import SnapshotJob


def make_objects(name, rank, size=9 * MIB):
    data = random.Random(f"{name}/{rank}").randbytes(size + rank)
    return {f"{rank}/data": data, f"{rank}/empty": b"", f"{rank}/name": name.encode()}


def run_on_ranks(function, jobs):
    with ThreadPoolExecutor(len(jobs)) as executor:
        return list(executor.map(function, range(len(jobs)), jobs))


def launch(cluster, dataset, hosts, **options):
    token = secrets.token_hex(8)
    return [
        SnapshotJob(
            dataset,
            attempt_token=token,
            rank=rank,
            rank_count=len(hosts),
            client=tidepool.Client(cluster.get_client_config(host)),
            **options,
        )
        for rank, host in enumerate(hosts)
    ]


def restore(jobs, saved_rank_count=None, *, is_shared=False, size=9 * MIB):
    """Every rank reads every part. Returns the kind and the name of the state, or None."""

    def load(state):
        for rank in range(saved_rank_count or len(jobs)):
            with state.open_part(rank, is_shared=is_shared) as part:
                for key, content in make_objects(state.name, rank, size).items():
                    assert part.read(key) == content

    def restore_rank(_, job):
        while True:
            state = job.get_state()
            is_loaded = True
            try:
                if state:
                    load(state)
            except tidepool.UnavailableError:
                is_loaded = False
            if job.vote(is_loaded, timeout=60):
                return state and ("version" if state.version else "snapshot", state.name)

    (result,) = set(run_on_ranks(restore_rank, jobs))
    return result


def save_rank(rank, job, step, *, is_durable=False, size=9 * MIB):
    objects = make_objects(f"step-{step}", rank, size)
    sizes = [(key, len(content)) for key, content in objects.items()]
    staged = job.begin_save(step, sizes, is_durable=is_durable)
    if staged:
        for index, content in enumerate(objects.values()):
            staged.write(index, content)
        staged.submit()
    return staged


def save(jobs, step, **options):
    """Returns the step of the newest snapshot afterwards."""

    def save_and_wait(rank, job):
        save_rank(rank, job, step, **options)
        status = job.wait_for_snapshot(timeout=60)
        print(f"step {step}, rank {rank}: {status}")  # A failure's report then has the skip_reason.
        return status.snapshot_step

    (snapshot_step,) = set(run_on_ranks(save_and_wait, jobs))
    return snapshot_step


def wait_for_version(jobs):
    (version,) = {job.wait_for_version(timeout=60) for job in jobs}
    return version


def start_job(cluster, dataset, hosts, **options):
    jobs = launch(cluster, dataset, hosts, **options)
    assert restore(jobs) is None
    return jobs


def close(jobs):
    run_on_ranks(lambda _, job: job.close(), jobs)


def check_version(cluster, path, rank_count):
    with tidepool.Client(cluster.client_config).open(path) as version:
        expected = {}
        for rank in range(rank_count):
            expected |= make_objects(version.info.draft, rank)
        assert {entry.key: version.read(entry.key) for entry in version.list_objects()} == expected


def get_snapshot_bytes(cluster, host):
    return cluster.processes[f"host-{host}"].get_metric("tidepool_node_snapshot_bytes")


@pytest.fixture
def pool(start_cluster):
    return start_cluster("--set", "host.snapshot_memory=256MiB", host_count=4)


@pytest.mark.parametrize("is_shared", [False, True])
def test_restores_the_newest_snapshot_with_other_ranks(pool, dataset, is_shared):
    jobs = start_job(pool, dataset, [0, 1, 1])
    assert [save(jobs, step) for step in (0, 1, 5)] == [0, 1, 5]
    close(jobs)
    assert pool.run_json("ls") == []
    assert restore(launch(pool, dataset, [2, 3]), 3, is_shared=is_shared) == ("snapshot", "step-5")


def test_nodes_with_several_threads_replicate_and_serve_large_parts(start_cluster, dataset):
    settings = ["--set", "host.snapshot_memory=512MiB", "--set", "host.thread_count=3"]
    cluster, size = start_cluster(*settings, host_count=3), 70 * MIB
    jobs = start_job(cluster, dataset, [0, 0])
    assert [save(jobs, step, size=size) for step in (1, 2, 3)] == [1, 2, 3]
    close(jobs)
    cluster.processes["host-0"].kill()
    for is_shared in (False, True):
        jobs = launch(cluster, dataset, [1])
        assert restore(jobs, 2, is_shared=is_shared, size=size) == ("snapshot", "step-3")


def test_reuses_its_staging_memory(pool, dataset):
    (job,) = start_job(pool, dataset, [0])
    idle_bytes = get_snapshot_bytes(pool, 0)
    job.reserve(9 * MIB + 100)
    wait_until(lambda: get_snapshot_bytes(pool, 0) > idle_bytes + 9 * MIB)
    memories = []
    for step in range(8):
        staged = save_rank(0, job, step)
        memories.append((staged.address, staged.memory))
        assert job.wait_for_snapshot(timeout=60).snapshot_step == step
    assert len({address for address, _ in memories}) <= 3


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_survives_the_loss_of_a_host(pool, dataset, fault):
    jobs = start_job(pool, dataset, [0, 1, 2])
    assert save(jobs, 1) == 1
    getattr(pool.processes["host-1"], fault)()
    jobs = launch(pool, dataset, [0, 3, 2])
    assert restore(jobs) == ("snapshot", "step-1")
    assert save(jobs, 2) == 2
    if fault == "pause":
        pool.processes["host-1"].resume()


def test_all_ranks_fall_back_if_a_part_is_lost(pool, dataset):
    jobs = start_job(pool, dataset, [0, 1], copy_count=1)
    assert save(jobs, 1, is_durable=True) == 1
    assert wait_for_version(jobs) == 1
    assert save(jobs, 2) == 2
    pool.processes["host-1"].kill()
    assert restore(launch(pool, dataset, [0, 2])) == ("version", "step-1")


def test_repair_lets_a_snapshot_survive_a_second_loss(pool, dataset):
    jobs = start_job(pool, dataset, [0])
    assert save(jobs, 1) == 1
    close(jobs)
    pool.processes["host-0"].kill()
    wait_until(lambda: sum(get_snapshot_bytes(pool, host) for host in (1, 2, 3)) >= 18 * MIB)
    pool.processes[f"host-{max((1, 2, 3), key=lambda host: get_snapshot_bytes(pool, host))}"].kill()
    host = next(host for host in (1, 2, 3) if pool.processes[f"host-{host}"].is_running())
    assert restore(launch(pool, dataset, [host])) == ("snapshot", "step-1")


def test_nodes_publish_after_the_job_and_a_host_have_died(pool, dataset):
    jobs = start_job(pool, dataset, [0, 1])
    pool.set_source_limits('write_rate = "1MiB/s"')
    assert save(jobs, 1, is_durable=True) == 1
    del jobs  # Unlike `close`, this waits for nothing.
    pool.processes["host-1"].kill()
    pool.set_source_limits("")
    wait_until(lambda: pool.run_json("ls"))
    check_version(pool, f"{dataset}@step-1", 2)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_ranks_without_a_node_save_through_other_hosts(pool, dataset, fault):
    jobs = start_job(pool, dataset, [0, 1, 1])
    assert save(jobs, 1) == 1
    getattr(pool.processes["host-1"], fault)()
    steps = iter(range(2, 1000))
    wait_until(lambda: save(jobs, step := next(steps)) == step)
    assert save(jobs, 1000, is_durable=True) == 1000
    check_version(pool, f"{dataset}@{wait_for_version(jobs)}", 3)
    assert save(jobs, 1001) == 1001
    close(jobs)
    pool.processes["host-0"].kill()
    assert restore(launch(pool, dataset, [2, 3]), 3) == ("snapshot", "step-1001")
    if fault == "pause":
        pool.processes["host-1"].resume()


def test_a_rank_returns_to_its_restarted_node(pool, dataset):
    pool.processes["host-0"].kill()
    jobs = start_job(pool, dataset, [0], copy_count=1)
    steps = iter(range(1, 1000))
    wait_until(lambda: save(jobs, next(steps)))
    pool.processes["host-0"].start()
    wait_until(lambda: get_snapshot_bytes(pool, 0) >= 9 * MIB)
    wait_until(lambda: save(jobs, step := next(steps)) == step)


def test_saves_without_a_node_with_credentials(start_cluster, dataset):
    cluster = start_cluster("--secure", host_count=2)
    cluster.processes["host-0"].kill()
    jobs = start_job(cluster, dataset, [0], copy_count=1)
    assert save(jobs, 1, is_durable=True) == 1
    check_version(cluster, f"{dataset}@{wait_for_version(jobs)}", 1)


def test_a_rank_without_any_node_skips_snapshots_and_uploads_by_itself(start_cluster, dataset):
    cluster = start_cluster(host_count=1)
    cluster.processes["host-0"].kill()
    jobs = start_job(cluster, dataset, [0, 0])
    assert save(jobs, 1) is None
    assert "node" in jobs[1].get_status().skip_reason
    assert save(jobs, 2, is_durable=True) is None
    check_version(cluster, f"{dataset}@{wait_for_version(jobs)}", 2)


def test_close_hands_over_a_durable_save_that_another_rank_has_skipped(pool, dataset):
    first, second = start_job(pool, dataset, [0, 1])
    keys = [f"0/{index}" for index in range(20000)]  # The handover of their table takes a while.
    staged = first.begin_save(1, [(key, 0) for key in keys], is_durable=True)
    second.begin_save(
        1, [("1/data", 257 * MIB)], is_durable=True
    ).submit()  # No node has the memory.
    first.wait_for_snapshot(timeout=60)
    staged.submit()
    first.close()
    assert second.wait_for_version(timeout=60) == 1


@pytest.mark.parametrize("has_node", [False, True])
def test_a_skip_just_before_close_ends_the_snapshot(pool, dataset, has_node):
    if not has_node:
        for host in (1, 2, 3):
            pool.processes[f"host-{host}"].kill()
        # A rank does not fall back to the node that has its own host's name.
        config = pool.get_client_config(1)
        config.write_text(config.read_text().replace("'host-1'", "'host-0'"))
    first, second = start_job(pool, dataset, [0, 1])
    assert second.begin_save(1, [("1/data", 1024 * MIB if has_node else 1)]) is None
    second.close()
    save_rank(0, first, 1)
    assert first.wait_for_snapshot(timeout=20).snapshot_step is None


def test_close_uploads_if_the_node_may_not_write(start_cluster, minio, dataset, monkeypatch):
    for name, value in minio.environment.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster("--source", f"s3://{minio.create_bucket()}/pool", host_count=1)
    statements = [
        {
            "Effect": "Allow",
            "Action": ["s3:GetObject", "s3:ListBucket"],
            "Resource": ["arn:aws:s3:::*"],
        },
        {
            "Effect": "Allow",
            "Action": ["s3:PutObject"],
            "Resource": ["arn:aws:s3:::*/pool/datasets/allowed/*", "arn:aws:s3:::*probe*"],
        },
    ]
    policy = json.dumps({"Version": "2012-10-17", "Statement": statements})
    credentials = boto3.client(
        "sts",
        endpoint_url=minio.endpoint,
        aws_access_key_id=ACCESS_KEY,
        aws_secret_access_key=SECRET_KEY,
        region_name=REGION,
    ).assume_role(RoleArn="arn:xxx:xxx:xxx:xxxx", RoleSessionName="node", Policy=policy)[
        "Credentials"
    ]
    with monkeypatch.context() as patch:
        patch.setitem(cluster.environment, "AWS_ACCESS_KEY_ID", credentials["AccessKeyId"])
        patch.setitem(cluster.environment, "AWS_SECRET_ACCESS_KEY", credentials["SecretAccessKey"])
        patch.setitem(cluster.environment, "AWS_SESSION_TOKEN", credentials["SessionToken"])
        cluster.processes["host-0"].restart()
    for name in ("allowed", dataset):
        (job,) = start_job(cluster, name, [0])
        save_rank(0, job, 1, is_durable=True)
        job.close()
        wait_until(lambda name=name: name in str(cluster.run_json("ls")))
        check_version(cluster, name, 1)
    assert cluster.processes["host-0"].log_file.read_text().count("cannot upload a snapshot") == 1


def test_a_rank_takes_over_the_upload_of_its_node(pool, dataset):
    jobs = start_job(pool, dataset, [0], copy_count=1)
    pool.set_source_limits('write_rate = "1MiB/s"')
    assert save(jobs, 1, is_durable=True) == 1
    pool.processes["host-0"].kill()
    pool.set_source_limits("")
    check_version(pool, f"{dataset}@{wait_for_version(jobs)}", 1)


def test_full_memory_keeps_the_old_snapshot(start_cluster, dataset):
    cluster = start_cluster("--set", "host.snapshot_memory=16MiB", host_count=2)
    jobs = start_job(cluster, dataset, [0])
    assert [save(jobs, step) for step in (1, 2)] == [1, 1]
    assert "snapshot_memory" in jobs[0].get_status().skip_reason
    jobs = launch(cluster, dataset, [1])
    assert restore(jobs) == ("snapshot", "step-1")
    save(jobs, 2, is_durable=True)
    check_version(cluster, f"{dataset}@{wait_for_version(jobs)}", 1)
    assert restore(launch(cluster, dataset, [0])) == ("version", "step-2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all copies go to the other rack")
def test_snapshots_continue_beside_a_rack_of_one_host(start_cluster, dataset):
    cluster = start_cluster("--set", "host.snapshot_memory=60MiB", host_count=6)
    cluster.stop("--only", "host")
    for index, host in enumerate(cluster.get_processes("host")):
        host.config_file.write_text(f'rack = "r{index // 5}"\n' + host.config_file.read_text())
    cluster.start("--only", "host")
    wait_until(lambda: cluster.run("status").stdout.count(b"  r0") == 5)
    jobs = start_job(cluster, dataset, range(6))
    assert [save(jobs, step, size=8 * MIB) for step in range(1, 7)] == list(range(1, 7))


def test_a_later_attempt_fences_the_earlier_one(cluster, dataset):
    (old_job,) = start_job(cluster, dataset, [0])
    assert save([old_job], 1, size=MIB) == 1
    staged = old_job.begin_save(2, [("0/name", 1)], is_durable=True)
    assert restore(launch(cluster, dataset, [1]), size=MIB) == ("snapshot", "step-1")
    staged.submit()
    with pytest.raises(tidepool.ConflictError, match="later attempt"):
        old_job.wait_for_version(timeout=60)
    assert restore(launch(cluster, dataset, [2]), size=MIB) == ("snapshot", "step-1")


def test_restoring_a_version_abandons_later_snapshots(cluster, dataset):
    jobs = start_job(cluster, dataset, [0])
    save(jobs, 1, is_durable=True, size=MIB)
    version = wait_for_version(jobs)
    assert save(jobs, 2, size=MIB) == 2
    for options in ({"version": version}, {}):
        assert restore(launch(cluster, dataset, [1], **options), size=MIB) == ("version", "step-1")


def test_ranks_that_save_different_steps_complete_nothing(cluster, dataset):
    first, second = jobs = start_job(cluster, dataset, [0, 1])
    save_rank(0, first, 1, is_durable=True, size=MIB)
    save_rank(1, second, 2, size=MIB).discard()
    with pytest.raises(tidepool.TidepoolError, match="step-1"):
        first.wait_for_version(timeout=60)
    assert first.wait_for_snapshot(timeout=60).snapshot_step is None
    steps = iter(range(3, 100))
    wait_until(lambda: save(jobs, next(steps), size=MIB))


def test_a_rank_may_save_many_objects_or_none(cluster, dataset):
    jobs = start_job(cluster, dataset, [0, 1])
    objects = {f"tensor/{index}": random.randbytes(index % 300) for index in range(7000)}
    staged = jobs[0].begin_save(1, [(key, len(data)) for key, data in objects.items()])
    for index, content in enumerate(objects.values()):
        staged.get_object(index)[:] = content
    staged.submit()
    jobs[1].begin_save(1, []).submit()
    assert jobs[0].wait_for_snapshot(timeout=60).snapshot_step == 1
    (job,) = launch(cluster, dataset, [2])
    state = job.get_state()
    assert list(state.open_part(0).read_many(objects)) == list(objects.values())
    assert list(state.open_part(1).list_objects()) == []


def test_saves_and_publishes_with_credentials(secure_cluster, dataset):
    jobs = start_job(secure_cluster, dataset, [0, 1])
    assert save(jobs, 1, is_durable=True) == 1
    close(jobs)
    wait_until(lambda: dataset in str(secure_cluster.run_json("ls")))
    check_version(secure_cluster, dataset, 2)
    assert restore(launch(secure_cluster, dataset, [1, 0]))[1] == "step-1"


def test_refuses_bad_input(cluster, dataset):
    client = tidepool.Client(cluster.client_config)
    for options, message in [
        ({"attempt_token": ""}, "attempt_token"),
        ({"attempt_token": "a", "rank": 2, "rank_count": 2}, "rank_count"),
        ({"attempt_token": "a", "copy_count": 5}, "copy_count"),
    ]:
        with pytest.raises(tidepool.InvalidArgumentError, match=message):
            SnapshotJob(dataset, client=client, **options)
    job = SnapshotJob(dataset, attempt_token="a", client=client)
    with pytest.raises(tidepool.InvalidArgumentError, match="before the restore"):
        job.begin_save(1, [])
    assert restore([job]) is None
    with pytest.raises(tidepool.ConflictError):
        SnapshotJob(dataset, attempt_token="a", client=client)
    with pytest.raises(tidepool.NotFoundError):
        job.wait_for_version()
    staged = job.begin_save(5, [("a", 2)])
    with pytest.raises(tidepool.InvalidArgumentError, match="object 0 of 3 bytes"):
        staged.write(0, b"abc")
    staged.submit()
    for arguments, message in [
        ((5, []), "step is 5"),
        ((6, [("a", 1), ("a", 2)]), "two objects"),
        ((6, [("", 1)]), "key"),
        ((6, [("a", 1 << 60)]), "limits"),
    ]:
        with pytest.raises(tidepool.InvalidArgumentError, match=message):
            job.begin_save(*arguments)
    job.close()
    with pytest.raises(tidepool.CancelledError):
        job.begin_save(7, [])


def test_ls_status_and_metrics_show_the_newest_snapshot_and_its_live_copies(pool, dataset):
    jobs = start_job(pool, dataset, [0], copy_count=1)
    assert pool.run_json("ls", "--snapshots") == []
    assert [save(jobs, step) for step in (1, 2)] == [1, 2]

    (listed,) = pool.run_json("ls", dataset, "--snapshots")
    assert (listed["name"], listed["copy_count"], listed["live_copy_count"]) == ("step-2", 1, 1)
    assert listed["total_bytes"] >= 9 * MIB
    assert pool.run_json("ls", "other", "--snapshots") == pool.run_json("ls") == []
    assert pool.run_json("status")["snapshots"][0]["age_s"] > listed["age_s"]
    meta = pool.get_processes("meta")[0]
    assert meta.get_metric("tidepool_meta_snapshot_live_copies", dataset=dataset) == 1
    assert meta.get_metric("tidepool_meta_snapshot_age_seconds", dataset=dataset) > 0

    pool.processes["host-0"].kill()
    for command in ("ls", "status"):
        wait_until(lambda command=command: b"0 of 1 (lost)" in pool.run(command).stdout)
