"""A second start and a reload signal leave the running servers alone."""

import os
import signal
import subprocess
from configparser import ConfigParser
from pathlib import Path

import pytest

from support.cluster import REPOSITORY_ROOT, iterate_free_addresses, wait_until
from support.processes import get_pid, read_log

EXIT_TIMEOUT_SECONDS = 60
OTHER_PORTS = ["--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"]


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--nodes=9", "--gateways=1", "--https") as cluster:
        yield cluster


def start_again(cluster, name: str, *options: str) -> tuple[int, str]:
    """Return the exit status and the log of another process with the configuration of `name`."""
    command = [cluster.binary, name.partition("-")[0], f"--config=config/{name}.toml", *options]
    result = subprocess.run(
        command, cwd=cluster.directory, capture_output=True, text=True, timeout=EXIT_TIMEOUT_SECONDS
    )
    return result.returncode, result.stderr


def list_open_volumes(cluster) -> set[tuple[int, int]]:
    """A registration of a gateway or of a holder seals these, which changes their epochs."""
    volumes = cluster.get_report("volume", "list")
    return {(volume["id"], volume["epoch"]) for volume in volumes if volume["owner"]}


@pytest.mark.parametrize(
    ("name", "options", "expected_status", "expected_message"),
    [
        ("gateway-0", [], 1, "cannot listen"),
        ("gateway-0", OTHER_PORTS[:1], 1, "cannot listen"),
        ("gateway-0", OTHER_PORTS, 1, "is locked"),
        ("gateway-0", [*OTHER_PORTS, "--tls-key=missing.pem"], 1, "cannot load missing.pem"),
        ("gateway-0", [*OTHER_PORTS, "--peer-cache=cluster.json/peers"], 1, "cannot write"),
        ("gateway-0", [*OTHER_PORTS, "--peer-cache=data/other/peers"], 3, "already running"),
        ("node-3", [], 1, "is locked"),
        ("node-3", ["--listen=127.0.0.1:0", "--data-directory=data/empty"], 1, "already running"),
    ],
)
def test_second_start_fails_before_it_registers(
    cluster, client, bucket, name, options, expected_status, expected_message
):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    open_volumes = list_open_volumes(cluster)
    assert open_volumes
    status, log = start_again(cluster, name, *options)
    assert status == expected_status
    assert expected_message in log
    assert list_open_volumes(cluster) >= open_volumes


def test_second_node_process_that_starts_without_a_leader_fails_once_there_is_one(cluster):
    majority = [f"node-{index}" for index in range(4, 9)]
    cluster.run_dev_command("kill", *majority)
    command = [cluster.binary, "node", "--config=config/node-3.toml", "--listen=127.0.0.1:0"]
    log_path = cluster.directory / "logs/second.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen(
            [*command, "--data-directory=data/second"], cwd=cluster.directory, stderr=log
        ) as process,
    ):
        try:
            wait_until(
                lambda: process.poll() is not None or "cannot register" in log_path.read_text(),
                "the second process waits for a leader",
            )
            cluster.run_dev_command("start", *majority)
            wait_until(
                lambda: process.poll() is not None or "node is ready" in log_path.read_text(),
                "the second process has exited or registered",
            )
            assert "already running" in log_path.read_text()
        finally:
            process.kill()
    wait_until(lambda: cluster.run_command("bucket", "create", "later").returncode == 0, "it works")
    wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "every node is up")


def test_node_restores_damaged_revocations_from_their_copy_or_names_the_remedy(cluster):
    options = ["--dir", cluster.directory / "credentials", "--allow-unregistered"]
    cluster.get_report("cluster", "revoke", *options, "node-99")
    path = cluster.directory / "data/node-8/revocations.toml"
    wait_until(path.exists, "the node has stored the revocation")
    cluster.run_dev_command("kill", "node-8")
    intact = path.read_text()
    damaged = intact.replace("node-99", "node-98")
    path.write_text(damaged)
    cluster.run_dev_command("start", "node-8")
    wait_until(lambda: path.read_text() == intact, "the file is restored")

    cluster.run_dev_command("kill", "node-8")
    path.write_text(damaged)
    next(cluster.directory.glob("*/node-8.revocations")).unlink()
    status, log = start_again(cluster, "node-8")
    assert status == 1
    assert "from another node" in log
    path.write_text(intact)
    cluster.run_dev_command("start", "node-8")
    wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "every node is up")


def test_removed_node_exits_with_the_status_that_its_unit_does_not_restart(cluster):
    cluster.run_dev_command("add", "--site=site-0")
    name = cluster.description["nodes"][-1]["name"]
    wait_until(
        lambda: cluster.run_command("cluster", "remove", name, "--wait").returncode == 0,
        "the node is removed",
    )
    cluster.run_dev_command("kill", name)
    status, log = start_again(cluster, name)
    unit = ConfigParser()
    unit.read(REPOSITORY_ROOT / "deploy/systemd/clast-node.service")
    assert str(status) == unit["Service"]["RestartPreventExitStatus"], log


@pytest.mark.parametrize("name", ["gateway-0", "node-0"])
def test_reload_signals_are_logged_and_end_no_server(cluster, client, bucket, name):
    for reload_signal in [signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2]:
        os.kill(get_pid(cluster, name), reload_signal)
        wait_until(lambda text=reload_signal.name: text in read_log(cluster, name), "it is logged")
    # A write needs the gateway and all nine nodes.
    client.put_object(Bucket=bucket, Key="key", Body=b"data")


def test_sighup_reloads_the_https_certificate(cluster):
    os.kill(get_pid(cluster, "gateway-0"), signal.SIGHUP)
    wait_until(lambda: "reloaded the HTTPS" in read_log(cluster, "gateway-0"), "it is reloaded")


def test_supervisor_survives_a_hangup_and_restarts_a_terminated_node(clast_binary, tmp_path):
    for arguments in [["init"], ["issue", "--site=a", "node-a"]]:
        subprocess.run([clast_binary, "cluster", *arguments, "--dir=ca"], cwd=tmp_path, check=True)
    address = next(iterate_free_addresses())
    command = [clast_binary, "nodes", "ca/bundles/node-a.toml", f"--listen={address}"]
    command += ["--data-root=data", "--", f"--seeds={address}"]
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as supervisor:
        try:
            assert supervisor.stderr
            assert any("is listening" in line for line in supervisor.stderr)
            second = subprocess.run(command, cwd=tmp_path, timeout=EXIT_TIMEOUT_SECONDS)
            assert second.returncode == 1
            children_path = Path(f"/proc/{supervisor.pid}/task/{supervisor.pid}/children")
            first_child = children_path.read_text()
            supervisor.stderr.close()
            supervisor.send_signal(signal.SIGHUP)
            os.kill(int(first_child), signal.SIGTERM)

            def has_restarted_node() -> bool:
                assert supervisor.poll() is None
                return children_path.read_text() not in ("", first_child)

            wait_until(has_restarted_node, "the node runs again")
        finally:
            supervisor.terminate()


@pytest.mark.parametrize("role", ["node", "gateway"])
def test_unit_restarts_after_a_clean_exit_too(role):
    unit = ConfigParser()
    unit.read(REPOSITORY_ROOT / f"deploy/systemd/clast-{role}.service")
    assert unit["Service"]["Restart"] == "always"
