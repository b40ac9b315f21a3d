"""Runs command-line S3 clients against a test cluster."""

import os
import subprocess
from pathlib import Path

from support.cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, Cluster


def run_client(
    cluster: Cluster, credentials: dict[str, str], directory: Path, command_line: str
) -> str:
    """Run the AWS CLI, mc, rclone or s5cmd in `directory`, and return its output."""
    user_information = "{aws_access_key_id}:{aws_secret_access_key}".format(**credentials)
    environment = {name.upper(): value for name, value in credentials.items()} | {
        "PATH": f"{REPOSITORY_ROOT}/.tools/bin:{os.environ['PATH']}",
        "HOME": str(directory),
        "LC_ALL": "C.UTF-8",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": cluster.endpoint,
        "MC_HOST_clast": cluster.endpoint.replace("//", f"//{user_information}@"),
        "S3_ENDPOINT_URL": cluster.endpoint,
        "RCLONE_CONFIG_CLAST_TYPE": "s3",
        "RCLONE_CONFIG_CLAST_PROVIDER": "Other",
        "RCLONE_CONFIG_CLAST_ENDPOINT": cluster.endpoint,
        "RCLONE_CONFIG_CLAST_ACCESS_KEY_ID": credentials["aws_access_key_id"],
        "RCLONE_CONFIG_CLAST_SECRET_ACCESS_KEY": credentials["aws_secret_access_key"],
    }
    if ca_bundle := cluster.description.get("ca_bundle"):
        environment |= dict.fromkeys(
            ["AWS_CA_BUNDLE", "RCLONE_CA_CERT", "SSL_CERT_FILE"], ca_bundle
        )

    return subprocess.check_output(
        command_line.split(),
        cwd=directory,
        env=environment,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )


def get_storage_options(cluster) -> dict:
    """Return the arguments of an fsspec file system with the administrator's key."""
    description = cluster.description
    return {
        "endpoint_url": cluster.endpoint,
        "key": description["access_key"],
        "secret": description["secret_key"],
        "skip_instance_cache": True,
    }
