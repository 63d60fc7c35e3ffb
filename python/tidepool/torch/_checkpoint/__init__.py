"""The internals of `CheckpointWriter` and `CheckpointReader`."""
