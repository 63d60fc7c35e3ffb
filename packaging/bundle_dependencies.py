"""Makes an installation prefix relocatable by adding etcd and the shared libraries it needs.

Each copied library gets a unique soname. Otherwise the dynamic loader would substitute any other
build of the same name that the process has already loaded, such as Python's OpenSSL.

Beside a Python extension, the C++ symbols get unique names too. The loader merges each
STB_GNU_UNIQUE symbol across all libraries of a process, whatever their sonames, so two copies of
libstdc++ would share part of their state, such as the indices of locale facets, and crash.
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

# glibc belongs to the target system, and a process must have only one unwinder (libgcc_s).
SYSTEM_LIBRARY_PATTERN = re.compile(r"(ld-linux.*|lib(c|dl|gcc_s|m|pthread|resolv|rt|util))\.so.*")
ETCD_PROGRAMS = ("etcd", "etcdctl")  # They depend only on glibc.
# Packages that contribute headers or static code, and so own no bundled file.
COMPILED_IN_PACKAGES = {
    "cli11",
    "flatbuffers",
    "libboost-headers",
    "nanobind",
    "nlohmann_json",
    "tomlplusplus",
    "xxhash",
}


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def is_elf_file(path: Path) -> bool:
    if path.is_symlink() or not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def resolve_libraries(binary: Path) -> dict[str, Path]:
    """Return the direct and indirect dependencies of `binary` that must be bundled, by soname."""
    return {
        soname: Path(path)
        for soname, path in re.findall(r"(\S+) => (.+) \(0x", run_command("ldd", binary))
        if not SYSTEM_LIBRARY_PATTERN.fullmatch(soname)
    }


def find_needed_libraries(binary: Path) -> dict[str, Path]:
    """Return the direct dependencies of `binary` that must be bundled, by soname."""
    resolved = resolve_libraries(binary)
    sonames = run_command("patchelf", "--print-needed", binary).split()
    sonames = [soname for soname in sonames if not SYSTEM_LIBRARY_PATTERN.fullmatch(soname)]
    if missing := [soname for soname in sonames if soname not in resolved]:
        raise SystemExit(f"{binary} needs libraries that were not found: {missing}")
    return {soname: resolved[soname] for soname in sonames}


def bundle_library(library: Path, library_directory: Path) -> str:
    """Copy `library` and its dependencies, and return the soname of the copy."""
    if library.resolve().parent == library_directory:
        return library.name
    digest = hashlib.sha256(library.read_bytes()).hexdigest()[:8]
    copy = library_directory / library.name.replace(".so", f"-{digest}.so", 1)
    if not copy.exists():
        shutil.copyfile(library, copy)
        copy.chmod(0o755)
        run_command("patchelf", "--set-soname", copy.name, copy)
        relink_binary(copy, find_needed_libraries(library), library_directory)
    return copy.name


def relink_binary(binary: Path, needed: dict[str, Path], library_directory: Path) -> None:
    for soname, library in needed.items():
        bundled_soname = bundle_library(library, library_directory)
        run_command("patchelf", "--replace-needed", soname, bundled_soname, binary)
    relative_directory = os.path.relpath(library_directory, binary.parent)
    run_command("patchelf", "--set-rpath", f"$ORIGIN/{relative_directory}", binary)


def list_defined_symbols(binary: Path, nm_program: str) -> set[str]:
    output = run_command(nm_program, "--dynamic", "--defined-only", "--portability", binary)
    # Type A is the name of a symbol version.
    return set(re.findall(r"^([^@ ]+)\S* [^A] ", output, re.MULTILINE))


def rename_cpp_symbols(binaries: list[Path], nm_program: str) -> None:
    """Add a prefix to each mangled symbol that `binaries` define, and to the C++ runtime's ABI."""
    symbols = {
        symbol
        for binary in binaries
        for symbol in list_defined_symbols(binary, nm_program)
        if symbol.startswith("_Z") or binary.name.startswith("libstdc++")
    }
    with tempfile.NamedTemporaryFile("w") as name_map:
        name_map.writelines(f"{symbol} tidepool{symbol}\n" for symbol in symbols)
        name_map.flush()
        for binary in binaries:
            run_command("patchelf", "--rename-dynamic-symbols", name_map.name, binary)


def find_binaries(prefix: Path) -> list[Path]:
    paths = prefix.rglob("*")
    return [path for path in paths if is_elf_file(path) and path.name not in ETCD_PROGRAMS]


def copy_licenses(bundled_files: set[Path], environment: Path, output_directory: Path) -> None:
    """Copy the license texts of the conda packages whose code the installation contains."""
    for record_path in environment.glob("conda-meta/*.json"):
        record = json.loads(record_path.read_text())
        if record["name"] in COMPILED_IN_PACKAGES or any(
            environment / file in bundled_files for file in record["files"]
        ):
            licenses = Path(record["extracted_package_dir"], "info/licenses")
            package_directory = output_directory / record["name"]
            package_directory.mkdir(parents=True, exist_ok=True)
            (package_directory / "SPDX").write_text(f"{record['license']}\n")
            if licenses.is_dir():
                shutil.copytree(licenses, package_directory, dirs_exist_ok=True)
            else:
                print(f"warning: {licenses} does not exist", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path)
    parser.add_argument("--nm", required=True, help="the nm program of the toolchain")
    arguments = parser.parse_args()
    prefix = arguments.prefix.resolve()
    etcd = shutil.which("etcd")
    if etcd is None or shutil.which("patchelf") is None:
        raise SystemExit("etcd and patchelf must be on PATH")

    library_directory = prefix / "lib"
    library_directory.mkdir(exist_ok=True)
    bundled_files = {Path(etcd).resolve()}
    for binary in find_binaries(prefix):
        bundled_files.update(path.resolve() for path in resolve_libraries(binary).values())
        relink_binary(binary, find_needed_libraries(binary), library_directory)
    # libtidepool exchanges C++ objects with its caller, and so must share the caller's symbols.
    if any(prefix.glob("_native.*.so")):
        rename_cpp_symbols(find_binaries(prefix), arguments.nm)
    for name in ETCD_PROGRAMS:
        shutil.copy(Path(etcd).with_name(name), prefix / "bin")
    copy_licenses(bundled_files, Path(etcd).resolve().parents[1], prefix / "share/licenses")


if __name__ == "__main__":
    main()
