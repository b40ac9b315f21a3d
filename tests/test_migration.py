"""The commands of docs/migration.md."""

import json
import re
import shlex

import pytest

from support.clients import run_client
from support.cluster import REPOSITORY_ROOT

DAY_FILES = [f"2025/CH/BALST/LHE.D/CH.BALST..LHE.D.2025.{day}" for day in (313, 314, 315)]
EXCLUSIONS = [
    "--exclude=*.2025.315",
    "--exclude=lost+found/",
    "--exclude=./2025/XX",
    "--exclude=l?nk",
]


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        yield cluster


@pytest.fixture
def source_directory(tmp_path):
    for name in [*DAY_FILES, "2025/CH/lost+found/inode", "2025/XX/test"]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(name)
    (tmp_path / "link").symlink_to("absent")
    return tmp_path


def test_dry_run_and_verify_report_each_file(cluster, client, bucket, source_directory):
    arguments = [source_directory, f"s3://{bucket}/sds"]

    def compare_files(*command):
        result = cluster.run_command(*command, *arguments, "--json")
        return result.returncode == 0, [file["state"] for file in json.loads(result.stdout)]

    assert compare_files("put", "--dry-run", *EXCLUSIONS) == (True, ["absent"] * 2)
    assert compare_files("verify", *EXCLUSIONS) == (False, ["absent"] * 2)

    cluster.get_report("put", *arguments, *EXCLUSIONS)
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket)["Contents"]]
    assert keys == [f"sds/{name}" for name in DAY_FILES[:2]]
    result = cluster.run_command("verify", *arguments, *EXCLUSIONS)
    assert result.returncode == 0
    assert result.stdout.splitlines() == [f"identical   s3://{bucket}/{key}" for key in keys]
    assert "2 files, 2 identical" in result.stderr

    (source_directory / DAY_FILES[0]).write_text(DAY_FILES[1])
    assert compare_files("put", "--dry-run", *EXCLUSIONS) == (False, ["different", "identical"])
    assert compare_files("verify") == (False, ["different", "identical", *["absent"] * 3, "failed"])


def test_mistaken_arguments_are_refused(cluster, bucket, source_directory):
    for pattern in ["/srv/sds/2025", "*.31[45]", "**/link"]:
        result = cluster.run_command(
            "put", source_directory, f"s3://{bucket}/", "--exclude", pattern
        )
        assert "invalid value" in result.stderr
    result = cluster.run_command("put", "--dry-run", source_directory, "s3://absent-bucket/")
    assert "NoSuchBucket" in result.stderr
    result = cluster.run_command("verify", source_directory, f"s3://{bucket}/", "--exclude=*")
    assert "has no file to verify" in result.stderr


def test_stat_shows_tags(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data", Tagging="project=alps")
    url = f"s3://{bucket}/key"
    assert cluster.get_report("stat", url)["tags"] == {"project": "alps"}
    assert " project=alps\n" in cluster.run_command("stat", url).stdout


def test_commands_of_the_guide_succeed(cluster, client, source_directory, tmp_path_factory):
    (source_directory / "link").unlink()
    guide = (REPOSITORY_ROOT / "docs/migration.md").read_text()
    # The bucket of the first section takes the place of the MinIO server.
    guide = re.sub("minio([/:])archive", r"clast\1waveforms", guide)
    commands = re.findall("^(?:clast|mc|rclone) .*", guide, re.MULTILINE)
    credentials = {
        "aws_access_key_id": cluster.description["access_key"],
        "aws_secret_access_key": cluster.description["secret_key"],
    }
    home_directory = tmp_path_factory.mktemp("home")
    for command in commands:
        program, *arguments = shlex.split(command.replace("/srv/sds", str(source_directory)))
        if program == "clast":
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        else:
            run_client(cluster, credentials, home_directory, command)
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="archive")["Contents"]]
    assert keys == [*DAY_FILES[:2], "2025/XX/test"]
