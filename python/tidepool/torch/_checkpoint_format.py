"""The layout of a checkpoint version.

Each rank writes one object: its items back to back, tensors as raw row-major elements. The object
`METADATA_KEY` is PyTorch's pickled `Metadata`, whose `storage_data` maps each item to a plain
tuple of key, offset and length.
"""

# The suffix is the format version. The key differs from the ".metadata" of FileSystemWriter, whose
# items are torch.save archives.
METADATA_KEY = "checkpoint-metadata.v1"
