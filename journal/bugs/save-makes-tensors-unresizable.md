# A save or load made tensors unresizable

**Found by** a model-run tester.

**Symptom.** A model that grows a buffer raised "Trying to resize storage that is not resizable" in its next step.

**Cause.** A tensor became a buffer through `Tensor.numpy`, which clears the storage's `resizable` flag permanently.

**Fix.** The buffer is a `ctypes` array at the tensor's address, which holds a reference to the tensor. Tensors whose
memory is absent or is not their value are refused first.

**Cost.** PyTorch no longer prevents a resize during `start_read_into`, so the caller must avoid it.

**Test.** `test_saved_and_loaded_tensors_stay_resizable` and `test_tensor_whose_memory_is_not_its_value_is_no_buffer`.
