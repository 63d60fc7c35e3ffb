"""What one team may do with the datasets of another, and the audit log."""

import json
import re
import shlex
import shutil

import pytest

import tidepool
from tests.support.cluster import make_tls_context, run_tidepool, send_http_request, wait_until
from tests.support.etcd import run_etcdctl
from tests.support.trees import MIB, make_bytes, write_tree
from tidepool.snapshots import SnapshotJob

PERMISSION_DENIED = 4
ROLES = {"alice": "publisher", "bob": "publisher", "carol": "publisher", "dave": "reader"}
GRANTS = """
[[grants]]
prefix = "vision-"
read = ["carol"]
write = ["bob", "dave"]
admin = ["alice"]

[[grants]]
prefix = "vision-private-"
admin = ["bob"]

[[grants]]
prefix = "vision-public-"
read = ["*"]
write = ["alice"]
"""


class Teams:
    """A secure cluster with the identities of `ROLES`."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.tree = write_tree(cluster.directory / "tree", {"shard": b"content"})
        for name, role in ROLES.items():
            run_tidepool("init", cluster.credentials, "--name", name, "--role", role)

    def add_grants(self, text):
        for process in self.cluster.get_processes("meta"):
            process.config_file.write_text(process.config_file.read_text() + text)
            process.restart()

    def write_config(self, identity, uses_node=True):
        credentials = self.cluster.credentials
        text = self.cluster.client_config.read_text()
        lines = text.replace(str(credentials / "admin"), str(credentials / identity)).splitlines()
        path = self.cluster.directory / f"{identity}-{uses_node}.toml"
        path.write_text(
            "\n".join(line for line in lines if uses_node or not line.startswith("node_"))
        )
        return path

    def connect(self, identity):
        return tidepool.connect(self.write_config(identity))

    def run(self, identity, command, uses_node=True, **options):
        config = self.write_config(identity, uses_node)
        return self.cluster.run(*command.split(), "--config", config, **options)

    def publish(self, identity, dataset):
        self.run(identity, f"publish {dataset} {self.tree}")

    def assert_refused(self, identity, command, expected_message, **options):
        result = self.run(identity, command, exit_code=PERMISSION_DENIED, **options)
        assert expected_message in result.stderr

    def list_audit_events(self, **expected_fields):
        """Returns the fields of the audit lines of every process that have `expected_fields`."""
        events = [
            dict(field.split("=", 1) for field in shlex.split(line))
            for process in self.cluster.processes.values()
            for line in process.log_file.read_text().splitlines()
            if " message=audit " in line
        ]
        return [event for event in events if expected_fields.items() <= event.items()]


@pytest.fixture(scope="module")
def teams(start_shared_cluster):
    teams = Teams(start_shared_cluster("--secure", host_count=1))
    teams.add_grants(GRANTS)
    return teams


def test_only_the_creator_deletes_and_sets_the_retention(teams, dataset):
    teams.publish("alice", dataset)
    teams.publish("admin", dataset)
    assert teams.run("bob", f"cat {dataset}@1/shard").stdout == b"content"

    for command in (f"delete {dataset}@1", f"delete {dataset}@2", f"retention {dataset} --keep 1"):
        teams.assert_refused("bob", command, '"alice" created it')
    assert teams.cluster.list_versions(dataset) == [1, 2]

    teams.run("alice", f"delete {dataset}@2")
    teams.run("admin", f"delete {dataset}@1")
    teams.run("bob", f"delete absent-{dataset}@1", exit_code=3)


def test_pin_of_a_deleted_version_needs_the_publisher_role(start_cluster):
    teams = Teams(start_cluster("--secure", host_count=1))
    teams.add_grants('\n[[grants]]\nprefix = ""\nread = ["*"]\nadmin = ["alice", "dave"]\n')
    for _ in range(2):
        teams.publish("alice", "model")
    teams.run("admin", "recover")
    teams.run("alice", "delete model@1")

    command = "pin create model@1 rescue --deleted"
    teams.assert_refused("dave", command, "has the roles [reader]")
    assert teams.cluster.run_json("pin", "list", "model") == []
    teams.run("alice", command)
    assert teams.run("dave", "cat model/shard --pin rescue").stdout == b"content"


def test_only_the_creator_changes_latest(teams, dataset):
    draft = teams.connect("bob").publish(dataset)
    draft.write("shard", b"replacement")
    teams.publish("alice", dataset)

    with pytest.raises(tidepool.PermissionDeniedError, match='"alice" created it'):
        draft.commit()
    for command in (f"publish {dataset} {teams.tree}", f"rollback {dataset}@1"):
        teams.assert_refused("bob", command, "needs a write grant")
    assert teams.cluster.list_versions(dataset) == [1]


@pytest.mark.parametrize("is_first_version", [True, False])
def test_draft_of_another_identity_is_neither_joined_nor_fenced(teams, dataset, is_first_version):
    if not is_first_version:
        teams.publish("alice", dataset)
    bob = teams.connect("bob")

    with teams.connect("alice").publish(dataset, draft="step-1", attempt_token="job") as draft:
        draft.write("shard", b"of alice")
        with pytest.raises(tidepool.PermissionDeniedError, match='belongs to "alice"'):
            bob.join_draft(draft.handle, "other")
        for token in ("job", "restart"):
            with pytest.raises(tidepool.PermissionDeniedError, match='"alice"'):
                bob.publish(dataset, draft="step-1", attempt_token=token)
        teams.connect("alice").join_draft(draft.handle, "other")

    assert teams.run("bob", f"cat {dataset}/shard").stdout == b"of alice"


def test_draft_commands_need_a_read_grant_and_the_drafts_owner(teams, dataset):
    dataset = f"vision-{dataset}"
    draft = teams.connect("bob").publish(dataset, draft="pending")
    assert draft.handle in teams.run("carol", f"draft list {dataset}").stdout.decode()
    teams.assert_refused("carol", f"draft list vision-private-{dataset}", "grant")
    for identity in ("carol", "dave"):
        teams.run(identity, f"draft abort {draft.handle}", exit_code=PERMISSION_DENIED)
    assert len(teams.connect("bob").list_drafts(dataset)) == 1
    teams.run("bob", f"draft abort {draft.handle}")
    assert teams.connect("bob").list_drafts(dataset) == []


def test_creator_survives_collection_and_the_loss_of_the_catalog(start_cluster):
    teams = Teams(start_cluster("--secure", host_count=0))
    for identity in ("alice", "admin", "admin"):
        teams.publish(identity, "model")
    teams.run("alice", "delete model@1")
    teams.run("admin", "gc")

    for _ in range(2):
        for process in teams.cluster.get_processes("meta", "etcd"):
            process.kill()
        for process in teams.cluster.get_processes("etcd"):
            shutil.rmtree(process.directory / "data")
        teams.cluster.start()
        teams.run("admin", "recover")
        wait_until(lambda: teams.run("bob", "ls", exit_code=None).returncode == 0)
        teams.assert_refused("bob", "delete model@2", '"alice" created it')

    teams.run("alice", "delete model@2")
    assert teams.list_audit_events(action="recover", outcome="succeeded", identity="admin")


def test_dataset_of_an_earlier_release_needs_an_admin_grant(start_cluster):
    teams = Teams(start_cluster("--secure", host_count=0))
    teams.publish("alice", "model")
    teams.run("alice", "retention model --keep 2")
    control = teams.cluster.processes["source"].directory / "data/tidepool/control"
    for path in control.glob("*/datasets/model/versions/*"):
        record = json.loads(path.read_text())
        del record["creator"], record["checksum"]
        path.write_text(json.dumps(record))
        key = f"tidepool/records/model/versions/{path.stem}"
        run_etcdctl(teams.cluster.get_processes("etcd"), "put", key, json.dumps(record))
    teams.run("admin", "recover")

    teams.publish("alice", "model")
    teams.assert_refused("alice", "delete model@1", "no recorded creator")
    teams.add_grants('\n[[grants]]\nprefix = ""\nread = ["*"]\nadmin = ["alice"]\n')
    teams.run("alice", "delete model@1")


@pytest.mark.parametrize("uses_node", [True, False])
def test_read_grant_guards_opens_listings_and_pins(teams, dataset, uses_node):
    name = f"vision-private-{dataset}"
    teams.publish("bob", name)
    teams.run("bob", f"pin create {name} run")

    for identity in ("bob", "admin"):
        assert teams.run(identity, f"cat {name}/shard", uses_node).stdout == b"content"
        assert name in teams.run(identity, "ls").stdout.decode()
        assert name in teams.run(identity, "pin list").stdout.decode()
        with tidepool.connect(teams.write_config(identity, uses_node)).open(name, pin=identity):
            pass
    # The grant for "vision-" lists alice, but only the longest prefix applies.
    for command in ("cat {}/shard", "ls {} --versions", "pin create {} own", "pin list {}"):
        teams.assert_refused("alice", command.format(name), "lacks the read", uses_node=uses_node)
    with pytest.raises(tidepool.PermissionDeniedError):
        tidepool.connect(teams.write_config("alice", uses_node)).open(name, pin="run")
    for command in ("ls", "pin list"):
        assert name not in teams.run("alice", command).stdout.decode()
    assert teams.list_audit_events(action="open", outcome="refused", identity="alice", dataset=name)


def test_each_level_of_a_grant_includes_the_lower_ones(teams, dataset):
    name = f"vision-{dataset}"
    teams.publish("bob", name)
    teams.run("carol", f"cat {name}/shard")
    teams.assert_refused("carol", f"publish {name} {teams.tree}", "lacks the write")
    teams.assert_refused("dave", f"publish {name} {teams.tree}", "has the roles [reader]")
    teams.assert_refused("reader", f"cat {name}/shard", "lacks the read")

    with teams.connect("alice").publish(name) as draft:
        draft.write("shard", b"of alice")
        teams.connect("bob").join_draft(draft.handle, "other")
        with pytest.raises(tidepool.PermissionDeniedError):
            teams.connect("carol").join_draft(draft.handle, "other")

    teams.assert_refused("bob", f"delete {name}@1", "lacks the admin")
    teams.run("alice", f"delete {name}@1")
    teams.publish("alice", f"vision-public-{dataset}")
    teams.run("reader", f"cat vision-public-{dataset}/shard")


def test_node_certificate_releases_no_pin_of_another_identity(teams, dataset):
    teams.publish("alice", dataset)
    with tidepool.open(dataset, config=teams.write_config("dave", uses_node=False)):
        (pin,) = teams.cluster.run_json("pin", "list", dataset)
        command = f"pin release {dataset} {pin['name']}"
        teams.assert_refused("node", command, "belongs to 'dave'", uses_node=False)
    assert teams.list_audit_events(dataset=dataset, identity="node", outcome="refused")


@pytest.mark.parametrize("uploader", ["local node", "remote node", "rank"])
def test_snapshots_need_the_permissions_of_a_publish(teams, dataset, uploader):
    name = f"vision-private-{dataset}"

    def join(identity):
        config = teams.write_config(identity, uses_node=uploader == "local node")
        if uploader == "rank":  # It does not fall back to the node that has its own host's name.
            config.write_text(f"node_name = 'host-0'\n{config.read_text()}")
        client = tidepool.Client(config)
        return SnapshotJob(name, attempt_token=identity, rank=0, rank_count=1, client=client)

    job = join("bob")
    for identity in ("alice", "dave"):
        with pytest.raises(tidepool.PermissionDeniedError):
            join(identity)
    assert job.get_state() is None
    assert job.vote(True, timeout=60)
    staged = job.begin_save(1, [("state", 5)], is_durable=True)
    staged.get_object(0)[:] = b"state"
    staged.submit()
    assert job.wait_for_version(timeout=60) == 1
    job.close()

    assert teams.run("bob", f"cat {name}/state").stdout == b"state"
    assert teams.list_audit_events(action="commit", dataset=name, identity="bob")
    assert (name.encode() in teams.run("bob", "ls --snapshots").stdout) == (uploader != "rank")
    assert name.encode() not in teams.run("alice", "ls --snapshots").stdout


def test_the_snapshots_of_a_dataset_without_a_version_belong_to_their_job(teams, dataset):
    def join(identity, token):
        client = teams.connect(identity)
        return SnapshotJob(dataset, attempt_token=token, rank=0, rank_count=1, client=client)

    job = join("alice", "first")
    assert job.get_state() is None
    assert job.vote(True, timeout=60)
    job.begin_save(1, [("state", 5)]).submit()
    assert job.wait_for_snapshot(timeout=60).snapshot_step == 1
    with pytest.raises(tidepool.PermissionDeniedError, match="belong to"):
        join("bob", "second")
    assert join("alice", "third").get_state().step == 1


def test_node_certificate_cannot_join_an_ordinary_draft(teams, dataset):
    with teams.connect("alice").publish(dataset) as draft:
        draft.write("shard", b"content")
        with pytest.raises(tidepool.PermissionDeniedError, match="only to the drafts of snapshots"):
            tidepool.Client(teams.write_config("node", uses_node=False)).join_draft(
                draft.handle, writer="other"
            )


def test_worker_cannot_share_a_pin_after_the_loss_of_the_permission(teams, dataset):
    teams.publish("alice", dataset)
    client = teams.connect("dave")

    def is_worker_refused():
        try:
            client.open_handle(version.handle).close()
        except tidepool.PermissionDeniedError:
            return True
        return False

    with client.open(dataset) as version:
        assert not is_worker_refused()
        teams.add_grants(f'[[grants]]\nprefix = "{dataset}"\nread = ["alice"]\n')
        wait_until(is_worker_refused)
        assert version.read("shard") == b"content"


@pytest.mark.parametrize(("identity", "status"), [("alice", 412), ("bob", 403)])
def test_refused_overwrite_is_logged(teams, dataset, identity, status):
    teams.publish("alice", dataset)
    path = "/tidepool/" + teams.cluster.run_json("plan", f"{dataset}/shard")[0]["blob"]
    source = teams.cluster.processes["source"].address
    tls = make_tls_context(teams.cluster.credentials, identity)

    assert send_http_request(source, path, method="PUT", body=b"other", tls=tls)[0] == status

    events = teams.list_audit_events(identity=identity, action="source_request", outcome="refused")
    assert any(dataset in event["reason"] for event in events)


def test_dataset_name_is_validated_before_the_grants(teams):
    with pytest.raises(tidepool.InvalidArgumentError):
        teams.connect("dave").list_versions("vision-private-" + "a" * 1000)


def test_source_server_does_not_enforce_grants(teams, dataset):
    """docs/security.md states this limit."""
    name = f"vision-private-{dataset}"
    teams.publish("bob", name)
    blob = teams.cluster.run_json("plan", f"{name}/shard")[0]["blob"]

    status, body = send_http_request(
        teams.cluster.processes["source"].address,
        f"/tidepool/{blob}",
        tls=make_tls_context(teams.cluster.credentials, "reader"),
    )

    assert (status, body[:7]) == (200, b"content")


def test_changes_and_refusals_are_logged_with_their_identity(teams, dataset):
    for _ in range(3):
        teams.publish("alice", dataset)
    teams.run("alice", f"delete {dataset}@2")
    teams.run("alice", f"delete {dataset}@2", exit_code=3)
    teams.run("alice", f"retention {dataset} --keep 1")
    teams.assert_refused("bob", f"delete {dataset}@3", "admin grant")
    teams.run("dave", f"pin create {dataset} run")
    teams.assert_refused("bob", f"pin release {dataset} run", "belongs to")
    teams.run("admin", f"pin release {dataset} run")

    assert {
        (event["identity"], event["action"], event["target"], event["outcome"])
        for event in teams.list_audit_events(dataset=dataset)
        if event["outcome"] != "started"
    } == {
        *(("alice", "commit", f"version {number}", "succeeded") for number in (1, 2, 3)),
        ("alice", "delete", "version 2", "succeeded"),
        ("alice", "delete", "version 2", "failed"),
        ("alice", "set_retention", "keep 1", "succeeded"),
        ("", "apply_retention", "version 1", "succeeded"),
        ("bob", "delete", "version 3", "refused"),
        ("bob", "force_release", "pin run of dave", "refused"),
    }
    assert teams.list_audit_events(identity="admin", action="force_release", dataset=dataset)


def test_forced_releases_and_refused_roles_are_logged(teams, dataset):
    teams.cluster.publish(dataset, {"shard": make_bytes(MIB)})
    with teams.connect("dave").open(dataset):
        (pin,) = teams.cluster.wait_for_pin_count(dataset, 1)
        teams.run("admin", f"pin release {dataset} {pin['name']}")
    teams.run("admin", f"pin release --host {dataset}", exit_code=3)
    teams.assert_refused("dave", "gc", "has the roles [reader]")
    source = teams.cluster.processes["source"].address
    tls = make_tls_context(teams.cluster.credentials, "dave")
    assert send_http_request(source, f"/tidepool/{dataset}", method="DELETE", tls=tls)[0] == 403

    for expected_fields in (
        {"identity": "admin", "action": "force_release", "target": f"pin {pin['name']} of dave"},
        {"identity": "admin", "action": "release_host", "target": f"host {dataset}"},
        {"identity": "dave", "action": "gc", "outcome": "refused"},
        {"identity": "dave", "action": "source_request", "outcome": "refused"},
    ):
        assert teams.list_audit_events(**expected_fields), expected_fields


@pytest.mark.parametrize(
    ("grants", "expected_message"),
    [
        ('[[grants]]\nprefix = "vision-*"', "without wildcards"),
        ('[[grants]]\nread = ["alice"]', r"grants\[0\].prefix: this key is required"),
        ('[[grants]]\nprefix = "a"\nreed = ["alice"]', "unknown key"),
        ('[[grants]]\nprefix = "a"\nread = ["team-*"]', "whole certificate names"),
        ('[[grants]]\nprefix = "a"\n[[grants]]\nprefix = "a"', "same prefix"),
        ('[[grants]]\nprefix = "a"', r"\[security\]"),
    ],
)
def test_mistake_in_a_grant_is_refused(tmp_path, grants, expected_message):
    config = tmp_path / "meta.toml"
    config.write_text(f'etcd.endpoints = ["127.0.0.1:1"]\nsource.directory = "data"\n{grants}')
    assert re.search(expected_message, run_tidepool("meta", config, "--check", exit_code=2).stderr)


def test_owner_releases_its_pin_after_losing_the_read_permission(start_cluster):
    teams = Teams(start_cluster("--secure", host_count=1))
    teams.publish("alice", "tokens")
    teams.run("dave", "pin create tokens run")
    teams.add_grants('[[grants]]\nprefix = "tokens"\nadmin = ["alice"]\n')
    teams.assert_refused("bob", "pin release tokens run", "tokens")
    teams.run("dave", "pin release tokens run")
    assert teams.cluster.run_json("pin", "list") == []
