"""The systems that a scenario can run against."""
