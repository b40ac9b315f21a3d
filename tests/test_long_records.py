"""A profile whose records no read could return is refused."""

import subprocess

import pytest

from support.cluster import COMMAND_TIMEOUT_SECONDS


@pytest.mark.parametrize(("chunk_size", "is_refused"), [("64MiB", True), ("63MiB", False)])
def test_record_must_fit_in_one_read(clast_binary, chunk_size, is_refused):
    """The command lacks its required arguments, so it creates nothing."""
    command = [clast_binary, "cluster", "init", "--profile", f"4,3,3,3,{chunk_size}"]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
    expected = "choose a smaller CHUNK_SIZE" if is_refused else "required arguments"
    assert expected in result.stderr
