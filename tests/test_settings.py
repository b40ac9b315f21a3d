"""Mistyped paths and domains stop a server before it creates or serves anything."""

import os
import subprocess

import pytest

from support.cluster import COMMAND_TIMEOUT_SECONDS


def get_start_error(binary, directory, *arguments: str, **environment: str) -> str:
    """Without a bundle no server starts, so an accepted setting gives another error."""
    result = subprocess.run(
        [binary, *arguments, "--bundle=absent.toml", "--seeds=127.0.0.1:1"],
        cwd=directory,
        env=os.environ | environment,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    assert result.returncode != 0
    return result.stderr


def test_space_in_a_list_of_directories_is_refused_with_the_literal_path(clast_binary, tmp_path):
    for error in [
        get_start_error(clast_binary, tmp_path, "node", CLAST_DATA_DIRECTORIES="/a, /b"),
        get_start_error(clast_binary, tmp_path, "node", "--data-directories=/a, /b"),
    ]:
        assert "whitespace" in error
        assert f'"{tmp_path}/ /b"' in error


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        ('data_directories = "/a, /b"', "whitespace"),
        ('data_directories = "a,b"', "working directory"),
        ('data_directories = ["/a "]', "whitespace"),
        ('data_directories = ["~/data"]', "not expanded"),
        ('data_directories = ["/a"]\nmetadata_directory = ""', "is empty"),
        ('data_directories = ["/first disk", "second", "/a,/b"]', "absent.toml"),
    ],
)
def test_paths_in_a_configuration_file_are_checked(clast_binary, tmp_path, config, expected):
    (tmp_path / "node.toml").write_text(config)
    assert expected in get_start_error(clast_binary, tmp_path, "node", "--config=node.toml")


@pytest.mark.parametrize(
    ("domains", "expected"),
    [
        ("*.archive.test", "expected a domain"),
        ("localhost,https://archive.test", "expected a domain"),
        ("archive.test/", "expected a domain"),
        ("Archive.test., s3.archive.test:9000", "absent.toml"),
    ],
)
def test_domain_must_be_able_to_match_a_host(clast_binary, tmp_path, domains, expected):
    assert expected in get_start_error(clast_binary, tmp_path, "gateway", CLAST_DOMAINS=domains)
