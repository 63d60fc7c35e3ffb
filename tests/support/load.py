"""Runs requests in the background while a test disturbs their cluster or process."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def call_continuously(function, thread_count):
    """Repeats `function(thread_index)` in each thread during the block, then raises any error."""
    is_finished = threading.Event()

    def call_until_finished(thread_index):
        while True:
            function(thread_index)
            if is_finished.is_set():
                return

    with ThreadPoolExecutor(thread_count) as executor:
        results = executor.map(call_until_finished, range(thread_count))
        try:
            yield
        finally:
            is_finished.set()
        list(results)
