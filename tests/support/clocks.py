"""Runs a server with a wrong clock."""

import subprocess
from pathlib import Path

from support.cluster import Cluster

OFFSET_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
    return result;
}
"""


def restart_with_clock_offset(cluster: Cluster, name: str, seconds: int, directory: Path) -> None:
    """Restart the server `name` with `seconds` added to its clock. `directory` gets a library."""
    library = directory / f"clock{seconds}.so"
    command = ["cc", "-shared", "-fPIC", f"-DOFFSET={seconds}", "-x", "c", "-o", library, "-"]
    subprocess.run(command, input=OFFSET_CLOCK_SOURCE, text=True, check=True)
    cluster.run_dev_command("kill", name)
    environment = {"LD_PRELOAD": str(library)}
    Cluster(cluster.binary, cluster.directory, environment).run_dev_command("start", name)
