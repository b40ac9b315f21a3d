"""Runs a server with a wrong clock."""

import subprocess
from pathlib import Path

from support.cluster import Cluster

OFFSET_CLOCK_SOURCE = """
#include <errno.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int has_offset(void) {
#ifdef SWITCH_DIRECTORY
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", SWITCH_DIRECTORY, getpid());
    int previous_error = errno, result = access(path, F_OK);
    errno = previous_error;
    return result == 0;
#else
    return 1;
#endif
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && has_offset()) time->tv_sec += OFFSET;
    return result;
}
"""


def build_clock_library(seconds: int, directory: Path, is_switched: bool = False) -> str:
    """Build a library in `directory` that adds `seconds` to the clock.

    With `is_switched`, it does so only while `directory` has a file with the process ID as name.
    """
    library = directory / f"clock{seconds}.so"
    options = [f"-DOFFSET={seconds}"] + [f'-DSWITCH_DIRECTORY="{directory}"'] * is_switched
    command = ["cc", "-shared", "-fPIC", *options, "-x", "c", "-o", library, "-"]
    subprocess.run(command, input=OFFSET_CLOCK_SOURCE, text=True, check=True)
    return str(library)


def restart_with_clock_offset(cluster: Cluster, name: str, seconds: int, directory: Path) -> None:
    """Restart the server `name` with `seconds` added to its clock. `directory` gets a library."""
    cluster.run_dev_command("kill", name)
    environment = {"LD_PRELOAD": build_clock_library(seconds, directory)}
    Cluster(cluster.binary, cluster.directory, environment).run_dev_command("start", name)
