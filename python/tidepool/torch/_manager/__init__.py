"""The internals of `CheckpointManager`."""
