"""Runs a scenario: processes, networks, jobs, faults and results."""
