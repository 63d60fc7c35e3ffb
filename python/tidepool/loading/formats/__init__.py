"""The dataset formats that need a stored index, and that index."""
