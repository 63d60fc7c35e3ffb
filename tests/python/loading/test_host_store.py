"""The ranks of a host share their store requests, and still detect every conflict."""

import json
from datetime import timedelta
from pathlib import Path

import pytest

from tidepool.torch._host_store import HostStore

JOB_SCRIPT = Path(__file__).with_name("host_store_job.py")


def test_hosts_share_requests_and_detect_each_deviating_rank(dataset, start_ranks, tmp_path):
    processes = start_ranks(4, JOB_SCRIPT, dataset, tmp_path)
    results = [json.loads(process.communicate()[0].splitlines()[-1]) for process in processes]
    # A rank alone sends 15 for an unnumbered path and a loaded state.
    assert sum(result["request_count"] for result in results) <= 2 * 15
    for name in ("equal", "restart", "another group", "last"):
        assert len({token for result in results for token in result[name]}) == 12, name
    for result in results:
        assert result["versions"] == [1, 2, 3, 4]
        assert ["different orders" in message for message in result["seeds"]] == [True] * 4
    for messages in zip(*(result["positions"] for result in results), strict=True):
        assert any("different positions" in message for message in messages)
    for first, second in ((0, 2), (1, 3)):
        assert sorted(results[first]["two_sets"] + results[second]["two_sets"]) == list(range(16))
    assert any("different orders" in result["excess_sets"] for result in results)


def test_rank_sends_its_own_request_if_the_first_caller_gets_no_reply(tmp_path):
    def fail_request():
        raise ConnectionError

    first, second = (HostStore(tmp_path / "store", 2) for _ in range(2))
    timeout = timedelta(minutes=5)
    assert first.share_reply("shared", lambda: "first", timeout) == "first"
    assert second.share_reply("shared", fail_request, timeout) == "first"
    with pytest.raises(ConnectionError):
        first.share_reply("failed", fail_request, timeout)
    assert second.share_reply("failed", lambda: "second", timeout) == "second"

    def block_first_caller():
        return second.share_reply("blocked", lambda: "second", timedelta(milliseconds=1))

    assert first.share_reply("blocked", block_first_caller, timeout) == "second"
