"""The testbed and the runner for many machines, at the smallest size. Both need root and FUSE.

These tests check what the tools count. They assert no speed, so a run may miss its targets.
"""

import json
import shlex
import subprocess
import sys

from support.cluster import REPOSITORY_ROOT

TESTBED = [sys.executable, REPOSITORY_ROOT / "benchmarks/run_testbed.py"]
RUNNER = [sys.executable, REPOSITORY_ROOT / "benchmarks/run_machines.py"]
INIT_OPTIONS = "--init-options=--profile=small"
# Many volumes, so that the failed node holds some.
SMALL_VOLUMES = "--volume-size=4MiB"
ADDRESSES = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
# Applies random changes to a file on an emulated disk and to a model, and times a sleep.
EMULATOR_SCRIPT = """
import os, random, subprocess, time
from pathlib import Path

def read_real_clock():
    return float(Path("/proc/uptime").read_text().split()[0])

start_time = read_real_clock()
time.sleep(0.5)
assert read_real_clock() - start_time > 0.95, "the clock is not slowed"

directory, generator = Path(os.environ["TESTBED_DIRECTORY"]), random.Random(1)
(directory / "disks/test").mkdir()
path = directory / "disks/test/file"
model = bytearray(generator.randbytes(4096) * 512)
path.write_bytes(model)
assert (directory / "backing/test/file").stat().st_blocks * 512 < len(model) / 4, "not packed"
with path.open("r+b", buffering=0) as file:
    for step in range(40):
        offset = generator.choice([generator.randrange(2 << 20), generator.randrange(8) << 18])
        length = generator.choice([generator.randrange(1, 1 << 20), 1 << 18])
        if step % 5 == 3:
            file.truncate(offset)
            model = model[:offset].ljust(offset, bytes(1))
        elif step % 5 == 4:
            subprocess.check_call(["fallocate", "-p", f"-o{offset}", f"-l{length}", path])
            model[offset : offset + length] = bytes(len(model[offset : offset + length]))
        else:
            data = (generator.randbytes(4096 if step % 5 else length) * 256)[:length]
            os.pwrite(file.fileno(), data, offset)
            model = model.ljust(offset, bytes(1))
            model[offset : offset + length] = data
        start = generator.randrange(len(model) + 1)
        assert os.pread(file.fileno(), 4 << 20, start) == model[start:], f"step {step}"
assert path.read_bytes() == model
"""


def run_testbed(clast_binary, *arguments):
    options = [f"--clast={clast_binary}", f"--load-generator={clast_binary}", INIT_OPTIONS]
    options += ["--nodes=18", "--gateways=2", "--catalog-shards=1", "--gateway-threads=2"]
    command = [*TESTBED, arguments[0], "--time-dilation=2", *options, *arguments[1:]]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout


def check_main_job(report_path, text):
    (figures,) = json.loads(report_path.read_text())["measurements"]
    assert figures["read_count"] > 0
    assert (figures["wrong_bytes"], figures["lost_file_count"]) == (0, 0)
    assert figures["disk_ms"] > 0
    assert 0 < figures["repair_half_seconds"] <= figures["repair_end_seconds"]
    for row in ["disk queue", "The slowest 1% waited for", "The longest queues", "Repair of"]:
        assert row in text
    return figures


def test_emulators_slow_the_clock_and_preserve_bytes(clast_binary, tmp_path):
    path = tmp_path / "report.json"
    run_testbed(clast_binary, "exec", f"--json={path}", "--", sys.executable, "-c", EMULATOR_SCRIPT)
    report = json.loads(path.read_text())
    assert len(report["measurements"]) == 1
    assert [target for target in report["missed_targets"] if "exit status" in target] == []


def test_main_job_with_slowed_clocks_shows_where_the_time_goes(clast_binary, tmp_path):
    path = tmp_path / "report.json"
    options = "--rate=10 --seconds=3 --warmup-seconds=0 --data-gibibytes=0.2 --writers=1"
    options += " --round-trip-ms=10 --stall-percent=1 --slow-site-ms=10 --slow-nodes=1"
    options += " --cold-manifests"
    options += f" --gateway-options={SMALL_VOLUMES}"
    text = run_testbed(clast_binary, "main", f"--json={path}", *options.split())
    assert "main | clocks slowed 2 times |" in text.splitlines()[-1]
    figures = check_main_job(path, text)
    assert 0 < figures["timeline"][1]["processor_wait_ms"] <= figures["processor_wait_ms"]


def run_three_machines(clast_binary, tmp_path, options):
    """Return the command that reports the results."""
    common_options = [f"--clast={clast_binary}", f"--plan-directory={tmp_path}/plan"]
    options += " --machines=3 --nodes-per-machine=5 --warmup-seconds=0 --tcp-seconds=0.2"
    dataset = "--dataset-options=--object-count 24 --object-size 5MiB"
    server_options = [
        f"{INIT_OPTIONS} --catalog-shards=1",
        f"--gateway-options=--threads=2 {SMALL_VOLUMES}",
    ]
    subprocess.check_call(
        [*RUNNER, "prepare", *options.split(), dataset, *server_options, *common_options]
    )
    command = [*RUNNER, "run", f"--addresses={','.join(ADDRESSES)}", *common_options]
    command += [
        f"--data-directory={tmp_path}/data",
        f"--output-directory={tmp_path}/output/@@",
        "--index=@@",
    ]
    script = f"ip link set lo up && seq 0 2 | xargs -P3 -I@@ {shlex.join(map(str, command))}"
    namespaces = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    subprocess.check_call([*namespaces, "sh", "-c", script])
    return [*RUNNER, "report", tmp_path / "output", f"--json={tmp_path}/report.json"]


def test_three_machines_on_loopback_merge_their_results(clast_binary, tmp_path):
    options = "main --writer-machines=1 --rate=30 --seconds=3"
    report_command = run_three_machines(clast_binary, tmp_path, options)
    text = subprocess.run(report_command, stdout=subprocess.PIPE, text=True).stdout
    figures = check_main_job(tmp_path / "report.json", text)
    results = [json.loads(path.read_text()) for path in tmp_path.glob("output/*/result.json")]
    read_counts = [result["measurements"][0]["read_count"] for result in results]
    assert figures["read_count"] == sum(read_counts)
    assert len(figures["disk_utilizations"]) == 15
    assert "Plain TCP" in text

    (tmp_path / "output/1/result.json").unlink()
    result = subprocess.run(report_command, capture_output=True, text=True)
    assert "expected one result from each of 3 machines" in result.stderr


def test_three_machines_run_each_step_of_a_lasting_outage(clast_binary, tmp_path):
    options = "degraded --failed-nodes=1 --disks-per-node=2 --stall-percent=1 --rate=30 --seconds=1"
    subprocess.run(run_three_machines(clast_binary, tmp_path, options))
    measurements = json.loads((tmp_path / "report.json").read_text())["measurements"]
    assert [figures["name"] for figures in measurements] == ["aligned", "unaligned", "whole files"]
    for figures in measurements:
        assert figures["read_count"] > 0
        assert figures["wrong_bytes"] == 0
        assert len(figures["disk_utilizations"]) == 30
        assert figures["disk_utilizations"]["node-0-0-disk-0"] == 0
        assert figures["disk_utilizations"]["node-0-0-disk-1"] == 0
