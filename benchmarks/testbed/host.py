"""What the testbed needs from its machine: privileges, programs, emulators and namespaces."""

import hashlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from testbed.clock import build_dilation_environment

SOURCE_DIRECTORY = Path(__file__).resolve().parent
EMULATOR_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "target/testbed"
# The source files of each emulator, and its own compiler options.
EMULATORS = {
    "hdd": (["hdd.c", "packing.h"], ["-O3"]),
    "wan": (["wan.c"], []),
    "dilate": (["dilate.c"], ["-shared", "-fPIC"]),
}
FUSE_LIBRARY_PATTERN = "libfuse3.so.?"
COMPILER_OPTIONS = ["-O2", "-Wall", "-Wextra", "-pthread", "-lm", "-Wl,-rpath,$ORIGIN"]
DIRECTORY_VARIABLE = "TESTBED_DIRECTORY"
# These would configure the servers, or direct a client elsewhere.
REMOVED_VARIABLES = re.compile(r"AWS_.*|CLAST_(?!PROGRAM$).*|.*_PROXY", re.IGNORECASE)


def get_emulator_path(name: str) -> Path:
    """The path has a digest of the source, because a copy need not keep modification times."""
    sources = (SOURCE_DIRECTORY / file_name for file_name in EMULATORS[name][0])
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources)).hexdigest()
    return EMULATOR_DIRECTORY / f"{name}-{digest[:12]}"


def is_successful(*command: str) -> bool:
    return bool(shutil.which(command[0])) and subprocess.run(command).returncode == 0


def list_build_requirements() -> dict[str, bool]:
    """Map each requirement to whether it is met. There are none if the emulators are built."""
    if all(get_emulator_path(name).exists() for name in EMULATORS):
        return {}
    return {
        "a C compiler (package gcc)": bool(shutil.which("cc")),
        "the FUSE 3 headers (packages libfuse3-dev and pkg-config)": is_successful(
            "pkg-config", "--atleast-version=3.12", "fuse3"
        ),
    }


def list_run_requirements() -> dict[str, bool]:
    return {
        "root, with permission to create namespaces (sudo, or a privileged container)": (
            os.geteuid() == 0 and is_successful("unshare", "--net", "--mount", "true")
        ),
        "the unshare program (package util-linux)": bool(shutil.which("unshare")),
        "the ip program (package iproute2)": bool(shutil.which("ip")),
        "the sysctl program (package procps)": bool(shutil.which("sysctl")),
        "/dev/fuse (package fuse3, kernel module fuse)": Path("/dev/fuse").exists(),
        "/dev/net/tun (kernel module tun)": Path("/dev/net/tun").exists(),
    }


def check_requirements(requirements: dict[str, bool]) -> None:
    if missing := [name for name, is_met in requirements.items() if not is_met]:
        raise SystemExit("\n  - ".join(["error: the testbed needs, but did not find:", *missing]))


def query_fuse_package(*options: str) -> str:
    return subprocess.check_output(["pkg-config", *options, "fuse3"], text=True).strip()


def build_emulators() -> None:
    """Compile the missing emulators, and copy libfuse3 so that the directory is portable."""
    for name, (_, own_options) in EMULATORS.items():
        if (path := get_emulator_path(name)).exists():
            continue
        EMULATOR_DIRECTORY.mkdir(parents=True, exist_ok=True)
        for library in Path(query_fuse_package("--variable=libdir")).glob(FUSE_LIBRARY_PATTERN):
            if not (EMULATOR_DIRECTORY / library.name).exists():
                shutil.copy(library, EMULATOR_DIRECTORY)
        options = [*COMPILER_OPTIONS, *own_options, "-Wl,--as-needed"]
        options += query_fuse_package("--cflags", "--libs").split()
        # Another testbed may start meanwhile, and must not run a partial file.
        output = path.with_suffix(f".{os.getpid()}")
        subprocess.run(["cc", SOURCE_DIRECTORY / f"{name}.c", "-o", output, *options], check=True)
        output.rename(path)


def get_namespace_directory() -> Path | None:
    """Return the temporary directory, if `rerun_in_namespaces` started this process."""
    directory = os.environ.get(DIRECTORY_VARIABLE)
    return Path(directory) if directory and os.getpid() == 1 else None


def rerun_in_namespaces(has_dilation: bool) -> int:
    """Run this command again as PID 1 of new namespaces, and return its exit status.

    They have no route to the host, and every process and mount in them ends with that process.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    environment = {
        name: value for name, value in os.environ.items() if not REMOVED_VARIABLES.fullmatch(name)
    }
    command = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", sys.executable]
    with tempfile.TemporaryDirectory(prefix="testbed-", ignore_cleanup_errors=True) as directory:
        environment[DIRECTORY_VARIABLE] = directory
        if has_dilation:
            environment |= build_dilation_environment(get_emulator_path("dilate"), Path(directory))
        return subprocess.run([*command, *sys.argv], env=environment).returncode
