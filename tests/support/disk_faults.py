"""Injects disk faults into a development cluster, with the fault harness's preloaded library."""

import re
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from support.cluster import REPOSITORY_ROOT

SHIM_SOURCE = REPOSITORY_ROOT / "crates/clast-harness/src/faults/shim.c"
CONTROL_STRUCT = SHIM_SOURCE.read_text().split("struct control {")[1].split("};")[0]
CONTROL_FIELDS = re.findall(r"int64_t (\w+);", CONTROL_STRUCT)


def install_shim(cluster_directory: Path, server_names: list[str]) -> Path:
    """Create the control file of each server, and return the library to preload."""
    for name in server_names:
        state_directory = cluster_directory / "shim" / name
        state_directory.mkdir(parents=True)
        (state_directory / "control").write_bytes(bytes(8 * len(CONTROL_FIELDS)))
    library = cluster_directory / "shim.so"
    command = ["cc", "-shared", "-fPIC", "-o", str(library), str(SHIM_SOURCE), "-ldl", "-pthread"]
    subprocess.run(command, check=True)
    return library


def set_controls(cluster_directory: Path, server_name: str, **values: int) -> None:
    with (cluster_directory / "shim" / server_name / "control").open("r+b", buffering=0) as file:
        for field, value in values.items():
            file.seek(8 * CONTROL_FIELDS.index(field))
            file.write(struct.pack("q", value))


@contextmanager
def inject_fault(cluster_directory: Path, server_name: str, **values: int) -> Iterator[None]:
    set_controls(cluster_directory, server_name, **values)
    try:
        yield
    finally:
        set_controls(cluster_directory, server_name, **dict.fromkeys(values, 0))
