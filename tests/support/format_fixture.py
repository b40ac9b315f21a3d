"""The stopped clusters that earlier releases wrote, one for each of their format versions."""

import json
import tarfile
from pathlib import Path

from support.cluster import iterate_free_addresses

FIXTURE_VERSIONS = [1, 2, 15, 16, 17, 18]


def get_fixture_path(version: int | str) -> Path:
    return Path(__file__).parents[1] / "fixtures" / f"format-{version}.tar.xz"


def extract_fixture(version: int | str, directory: Path) -> Path:
    """Extract the archive with a new address for every process, and return `directory`."""
    with tarfile.open(get_fixture_path(version)) as archive:
        archive.extractall(directory, filter="data")
    for name in ["config", "logs"]:
        (directory / "cluster" / name).mkdir()
    state_path = directory / "cluster" / "dev.json"
    state = json.loads(state_path.read_text())
    addresses = iterate_free_addresses()
    for member in state["members"]:
        member["address"] = next(addresses)
        if member["admin_address"]:
            member["admin_address"] = next(addresses)
    state_path.write_text(json.dumps(state))
    return directory
