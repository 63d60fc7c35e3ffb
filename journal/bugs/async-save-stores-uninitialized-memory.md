# An asynchronous save stored uninitialized memory

**Found by** a model-run tester.

**Symptom.** An FP8-style wrapper or an `AsyncCollectiveTensor`, also inside a `DTensor`, loaded with arbitrary values
and no error.

**Cause.** PyTorch's `StateDictStager` allocates the copy with the subclass's `new_empty`, and fills it only from a data
pointer or from attributes. The same mistake affected a meta parameter, a freed storage and inherited slots. Neither
kind of save waited for a pending collective.

**Fix.** The stager builds each copy without the subclass's operators: a wrapper of the same type with copied
attributes, or a view of the copied storage. It waits for collectives, and refuses a tensor without memory. With
PyTorch's `DefaultStager` as `async_stager`, a wrapper that loses its type in `new_empty` is refused.

**Cost.** Such a wrapper keeps its type, as with `dcp.save`, so a load needs it in the safe globals.

**Test.** `test_async_save_copies_the_values_of_a_wrapper`, `test_async_save_refuses_a_tensor_without_memory`,
`test_default_stager_is_refused_a_wrapper_that_it_cannot_copy` and `test_ranks_agree_on_the_step[pending_collective]`.

Filling the unwrapped copy with `copy_` was rejected: it stores something else than `dcp.save`, and fixes only wrappers.
