"""Restores on more hosts than the unit tests simulate."""

import re
import subprocess

import pytest


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="hosts time out while the first one of their redirect chain is still connecting",
)
def test_undeclared_herd_with_slow_first_contacts_reads_the_source_once():
    options = ["--hosts=128", "--data-mib=32", "--latency-ms=0.5", "--setup-delay-ms=250"]
    output = subprocess.check_output(["simulate_reads", "herd", *options], text=True)
    assert float(re.search(r"source/data=(\S+)", output)[1]) < 1.1
