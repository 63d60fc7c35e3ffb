"""Builds the wheel and the relocatable tarball. Both contain etcd and need only glibc."""

import argparse
import platform
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
# The wheel is built with the same values as the build directory, so the compiler cache serves it.
INHERITED_CMAKE_VARIABLES = (
    "CMAKE_CXX_COMPILER_LAUNCHER",
    "CMAKE_CXX_FLAGS_RELEASE",
    "CMAKE_LINKER_TYPE",
)


def read_cmake_cache(build_directory: Path) -> dict[str, str]:
    text = (build_directory / "CMakeCache.txt").read_text()
    return dict(re.findall(r"^(\w+):\w+=(.*)$", text, re.MULTILINE))


def get_package_name(build_directory: Path) -> str:
    return f"tidepool-{read_cmake_cache(build_directory)['CMAKE_PROJECT_VERSION']}"


def get_pip_build_arguments(build_directory: Path) -> list[str]:
    """Return the arguments with which pip builds Tidepool offline in the current environment."""
    cache = read_cmake_cache(build_directory)
    settings = [f"-Ccmake.define.{name}={cache[name]}" for name in INHERITED_CMAKE_VARIABLES]
    return [
        "--quiet",
        "--no-index",
        "--no-deps",
        "--no-build-isolation",
        "-Cbuild-dir=build/wheel",
        *settings,
    ]


def build_wheel(build_directory: Path, output_directory: Path) -> Path:
    command = [sys.executable, "-m", "pip", "wheel", *get_pip_build_arguments(build_directory)]
    subprocess.run([*command, "--wheel-dir", output_directory, SOURCE_DIRECTORY], check=True)
    return next(output_directory.glob(f"{get_package_name(build_directory)}-*.whl"))


def reset_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    """Otherwise root would unpack files that the builder's user id can modify."""
    return entry.replace(uid=0, gid=0, uname="root", gname="root", deep=False)


def build_tarball(build_directory: Path, output_directory: Path, components: list[str]) -> Path:
    prefix = output_directory / f"{get_package_name(build_directory)}-linux-{platform.machine()}"
    if prefix.exists():
        shutil.rmtree(prefix)
    command: list[str | Path] = [
        "cmake",
        "--install",
        build_directory,
        "--strip",
        "--prefix",
        prefix,
    ]
    for component in [*components, "dependencies"]:
        subprocess.run([*command, "--component", component], check=True, stdout=subprocess.DEVNULL)
    tarball = output_directory / f"{prefix.name}.tar.gz"
    with tarfile.open(tarball, "w:gz", compresslevel=6) as archive:
        archive.add(prefix, prefix.name, filter=reset_owner)
    return tarball


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, default=SOURCE_DIRECTORY / "dist")
    parser.add_argument("--only", choices=["tarball", "wheel"], help="build only this package")
    parser.add_argument(
        "--with-benchmarks", action="store_true", help="add the benchmark programs to the tarball"
    )
    arguments = parser.parse_args()

    output_directory = arguments.output_directory.resolve()
    if arguments.only != "wheel":
        components = ["programs", "library", "deployment"]
        components += ["benchmarks"] if arguments.with_benchmarks else []
        print(build_tarball(arguments.build_directory, output_directory, components))
    if arguments.only != "tarball":
        print(build_wheel(arguments.build_directory, output_directory))


if __name__ == "__main__":
    main()
