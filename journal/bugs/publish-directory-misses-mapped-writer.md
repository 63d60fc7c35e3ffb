# `publish_directory` published a file that a writer still had mapped

- **Found by** a model-run test.
- **Symptom.** A thread filled `torch.from_file(path, shared=True)`. The version had zeros in the second half, and the file was removed.
- **Cause.** Only descriptors were inspected, and a mapping outlives its descriptor.
- **Fix.** A shared, writable mapping in `/proc/PID/maps` counts like a descriptor that is open for writing.
- **Cost.** One more read for each process. A finished writer must release its mapping within the block, as `numpy.memmap` already had to.
- **Test.** `test_file_is_refused_while_a_mapping_can_change_it`.
