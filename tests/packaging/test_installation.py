"""Installs each kind of package outside the checkout and runs the examples of docs/install.md."""

import os
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.documentation import extract_example
from tests.support.trees import read_tree

SOURCE_DIRECTORY = Path(__file__).parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build/release"
PACKAGE_SCRIPT = SOURCE_DIRECTORY / "packaging/build_packages.py"

# Without a warm compiler cache, a wheel compiles the whole project.
pytestmark = pytest.mark.timeout(1800)


def run_command(*command, **options):
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


def build_package(kind, output_directory):
    directories = ["--build-directory", BUILD_DIRECTORY, "--output-directory", output_directory]
    output = run_command(sys.executable, PACKAGE_SCRIPT, *directories, "--only", kind)
    return output.splitlines()[-1]


def run_user_script(prefix, script):
    """Runs a bash script with an environment that refers to nothing but `prefix`."""
    home = prefix.parent
    environment = {
        "HOME": str(home),
        "PATH": f"{prefix}/bin:{os.defpath}",
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    return run_command("bash", "-ec", script, env=environment, cwd=home)


@pytest.fixture
def prefix(tmp_path_factory):
    """An installation prefix. The cluster that was started from it is stopped after the test."""
    prefix = tmp_path_factory.mktemp("u") / "prefix"  # Short, because it contains Unix sockets.
    yield prefix
    run_user_script(prefix, "tidepool down || true")
    shutil.rmtree(prefix.parent)


def check_command_line_example(prefix):
    assert run_user_script(prefix, extract_example("install.md", "bash")).endswith("low tide\n")


def check_python_example(prefix):
    (prefix.parent / "example.py").write_text(extract_example("install.md", "python"))
    run_user_script(prefix, "python example.py")


def check_cpp_example(prefix):
    build_directory = prefix.parent / "example"
    source_directory = SOURCE_DIRECTORY / "examples/cpp"
    run_command(
        "cmake",
        "-GNinja",
        "-S",
        source_directory,
        "-B",
        build_directory,
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    run_command("cmake", "--build", build_directory)
    assert run_user_script(prefix, "example/publish_and_read") == "tidepool\n"


def check_independence_from_build_environment(*binaries):
    libraries = run_command("ldd", *binaries)
    assert "not found" not in libraries
    assert sys.prefix not in libraries


def check_import_orders(package):
    """The other modules load the environment's libstdc++, and the package loads its own."""
    environment = os.environ | {"PYTHONPATH": str(package.parent)}
    for modules in ("tidepool, torch, pyarrow", "tidepool, pyarrow, numpy", "torch, tidepool"):
        output = run_command(
            sys.executable, "-c", f"import {modules}; print(tidepool.__file__)", env=environment
        )
        assert Path(output.strip()).parent == package


def test_wheel(prefix):
    wheel = build_package("wheel", prefix.parent)
    run_command(sys.executable, "-m", "venv", prefix)
    run_user_script(prefix, f"pip install --no-index --disable-pip-version-check {wheel}")
    (package,) = prefix.glob("lib/*/site-packages/tidepool")
    check_independence_from_build_environment(package / "bin/tidepool", *package.glob("*.so"))
    assert {"py.typed", "_native.pyi"} <= {path.name for path in package.iterdir()}
    assert "[fsspec.specs]" in next(package.parent.glob("tidepool-*/entry_points.txt")).read_text()
    check_import_orders(package)
    check_command_line_example(prefix)
    check_python_example(prefix)


@pytest.mark.skipif(not (SOURCE_DIRECTORY / ".git").exists(), reason="needs a git repository")
def test_git_url(prefix):
    build_arguments = runpy.run_path(PACKAGE_SCRIPT)["get_pip_build_arguments"](BUILD_DIRECTORY)
    run_command(sys.executable, "-m", "venv", "--without-pip", "--system-site-packages", prefix)
    # pip clones into TMPDIR. Relative to that directory, the compiler cache finds its entries.
    environment = os.environ | dict.fromkeys(["TMPDIR", "CCACHE_BASEDIR"], str(prefix.parent))
    environment.pop("PYTHONPATH", None)  # pip would skip a version that it finds there.
    command = [prefix / "bin/python", "-m", "pip", "install"]
    run_command(*command, *build_arguments, f"git+{SOURCE_DIRECTORY.as_uri()}", env=environment)
    check_command_line_example(prefix)
    check_python_example(prefix)


def test_tarball(prefix):
    tarball = build_package("tarball", prefix.parent / "dist")
    prefix.mkdir()
    run_command("tar", "-xf", tarball, "--strip-components=1", "-C", prefix)
    shutil.rmtree(prefix.parent / "dist")
    check_independence_from_build_environment(
        prefix / "bin/tidepool", prefix / "lib/libtidepool.so"
    )
    assert (prefix / "share/licenses/openssl/SPDX").read_text() == "Apache-2.0\n"
    assert read_tree(prefix / "deploy") == read_tree(SOURCE_DIRECTORY / "deploy")
    run_command(prefix / "bin/etcdctl", "version")
    check_command_line_example(prefix)
    check_cpp_example(prefix)


def test_cmake_install(prefix):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    (prefix / "bin/etcd").symlink_to(shutil.which("etcd"))
    check_command_line_example(prefix)
    check_cpp_example(prefix)
