"""Remembers the translation units that passed clang-tidy, by the content of all their inputs."""

import functools
import hashlib
import json
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

type CompileCommand = dict[str, str]


class TidyCache:
    """An entry is an empty file, so checkouts can share `directory`, and it may be deleted."""

    def __init__(self, directory: Path, root: Path, commands: list[CompileCommand]) -> None:
        self._directory = directory
        self._root = root
        self._commands = commands
        self._input_files = _scan_input_files(commands)
        self._tool_version = subprocess.check_output(["clang-tidy", "--version"], text=True)
        self._keys = self._compute_keys()

    def has_passed(self, source_file: str) -> bool:
        key = self._keys.get(source_file)
        return key is not None and (self._directory / key).exists()

    def record_passes(self, source_files: Iterable[str]) -> None:
        """Omits each file whose inputs have changed since this object was created."""
        self._directory.mkdir(parents=True, exist_ok=True)
        current_keys = self._compute_keys()
        for source_file in self._keys.keys() & source_files:
            if self._keys[source_file] == current_keys[source_file]:
                (self._directory / self._keys[source_file]).touch()

    def _compute_keys(self) -> dict[str, str]:
        @functools.cache
        def hash_file(name: str) -> str:
            path = Path(name)
            return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else ""

        keys = {}
        for source_file, input_files in self._input_files.items():
            parents = Path(source_file).parents
            configurations = [str(parent / ".clang-tidy") for parent in parents]
            description = [
                self._tool_version,
                [entry["command"] for entry in self._commands if entry["file"] == source_file],
                list(filter(None, map(hash_file, configurations))),
                [(name, hash_file(name)) for name in input_files],
            ]
            text = json.dumps(description, ensure_ascii=False).replace(str(self._root), "")
            keys[source_file] = hashlib.sha256(text.encode()).hexdigest()
        return keys


def _scan_input_files(commands: list[CompileCommand]) -> dict[str, list[str]]:
    """Omits a source file that cannot be preprocessed, so that clang-tidy reports its error."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as database:
        json.dump(commands, database)
        database.flush()
        command = ["clang-scan-deps", "-format=experimental-full", "-compilation-database"]
        output = subprocess.run([*command, database.name], capture_output=True, check=False).stdout
    input_files: dict[str, set[str]] = {}
    for unit in json.loads(output)["translation-units"]:
        for scan in unit["commands"]:
            input_files.setdefault(scan["input-file"], set()).update(scan["file-deps"])
    return {source_file: sorted(names) for source_file, names in input_files.items()}
