"""The lint cache must miss after any change that can alter the result of clang-tidy."""

import shutil

import pytest

from tools.tidy_cache import TidyCache


@pytest.fixture
def checkout(tmp_path):
    root = tmp_path / "first checkout"
    (root / "include").mkdir(parents=True)
    (root / ".clang-tidy").write_text("Checks: bugprone-*\n")
    (root / "main.cc").write_text('#include "outer.h"\n')
    (root / "include/outer.h").write_text('#include "inner.h"\n')
    (root / "include/inner.h").write_text("int value;  // NOLINT\n")
    return root


def open_cache(root, flags=""):
    source_file = str(root / "main.cc")
    command = f'clang++-22 {flags} "-I{root}/include" -c "{source_file}"'
    entry = {"directory": str(root), "file": source_file, "command": command}
    return TidyCache(root.parent / "cache", root, [entry]), source_file


def record_pass(root):
    cache, source_file = open_cache(root)
    cache.record_passes([source_file])


def has_passed(root, flags=""):
    cache, source_file = open_cache(root, flags)
    return cache.has_passed(source_file)


def test_pass_applies_to_equal_content_and_flags_in_any_checkout(checkout):
    assert not has_passed(checkout)
    record_pass(checkout)
    assert has_passed(shutil.copytree(checkout, checkout.with_name("second")))
    assert not has_passed(checkout, flags="-DNDEBUG")


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("include/inner.h", "int value;\n"),
        ("outer.h", ""),  # It hides include/outer.h.
        (".clang-tidy", "Checks: misc-*\n"),
        ("main.cc", '#include "missing.h"\n'),
    ],
)
def test_changed_input_is_checked_again(checkout, name, content):
    record_pass(checkout)
    (checkout / name).write_text(content)
    assert not has_passed(checkout)


def test_file_that_changes_during_the_check_is_not_recorded(checkout):
    header = checkout / "include/inner.h"
    original = header.read_text()
    cache, source_file = open_cache(checkout)
    header.write_text("")
    cache.record_passes([source_file])
    assert not has_passed(checkout)
    header.write_text(original)
    assert not has_passed(checkout)
