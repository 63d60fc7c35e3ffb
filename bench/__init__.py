"""Benchmarks of Tidepool and of the systems it is compared with. See docs/benchmarks.md."""
