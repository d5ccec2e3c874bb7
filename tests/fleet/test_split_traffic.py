"""The generator's two sides and the checker as three separate commands."""

import json
import os
import pathlib
import subprocess
import time

import pytest

PROGRAM = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia-lab"
SIDES = ("clients", "servers")


def run_program(*arguments):
    return subprocess.run([PROGRAM, *arguments], capture_output=True, text=True, check=False)


def generate_traffic(tenant, directory):
    """Returns the output paths of both sides."""
    client, server = (spec["stream"]["listen"] for spec in tenant.spec["attachments"])
    for attachment in tenant.attachments.values():
        attachment.close_socket()
    (directory / "traffic.yaml").write_text(json.dumps({
        "id": 1, "paths": [{"client": client, "server": server}],
        "profile": {"packets_per_s": 200, "persistent_flows": 10, "idle_flows": 90,
                    "protocols": {"udp": 1}, "unsolicited_per_s": 10}}))
    start_time = str(time.time() + 3)
    processes = [subprocess.Popen([
        PROGRAM, "generate", directory / "traffic.yaml", "--side", side, "--start-time", start_time,
        "--setup-s", "6", "--duration-s", "2", "--output", directory / side]) for side in SIDES]
    assert [process.wait() for process in processes] == [0, 0]
    return [directory / side for side in SIDES]


@pytest.mark.parametrize("timeout_s, exit_code, lost_count", [(600, 0, 0), (2, 1, 100)])
def test_the_checker_joins_both_sides(create_slice, tmp_path, timeout_s, exit_code, lost_count):
    tenant = create_slice({"firewall": {
        "rules": [{"action": "ACTION_ALLOW", "from": "inside"}],
        "timeouts": {"udp_s": timeout_s, "udp_stream_s": timeout_s}}})
    paths = generate_traffic(tenant, tmp_path)
    result = run_program("check", *paths, "--report", tmp_path / "report")
    assert result.returncode == exit_code, result
    report = json.loads((tmp_path / "report").read_text())
    assert report["valid"]
    assert report["flows"]["probed"] == 100
    assert report["flows"]["state_lost"] == lost_count
    table = run_program("check", "--window", "first", "6", "7", "--window", "second", "7", "8",
                        *paths).stdout.splitlines()
    assert [row.split()[0] for row in table[:3]] == ["window", "first", "second"]
    _, _, max_ms, _, excess_max_ms = map(float, table[2].split()[1:])
    assert 0 <= excess_max_ms <= max_ms
    for window, expected_error in ((("8", "7"), "BEGIN < END"), (("900", "901"), "no delivered")):
        assert expected_error in run_program("check", *paths, "--window", "w", *window).stderr
    baseline = ("--window", "first", "6", "7")
    table = run_program("check", *baseline, "--tenant-window", "1", "7", "8", *paths).stdout
    assert table.split("\n\n")[1].split()[4:] == ["1", "7.000", "8.000", f"{excess_max_ms:.1f}"]
    assert "the tenant sent no packet" in run_program(
        "check", *paths, *baseline, "--tenant-window", "2", "7", "8").stderr
    for incomplete_paths in (paths[:1], paths * 2):
        assert "one file from --side clients" in run_program("check", *incomplete_paths).stderr
    assert "is not an output" in run_program("check", tmp_path / "traffic.yaml").stderr


def test_a_start_time_in_the_past_is_refused(tmp_path):
    (tmp_path / "traffic.yaml").write_text("id: 1")
    result = run_program("generate", tmp_path / "traffic.yaml", "--side", "clients",
                         "--start-time", "1", "--output", tmp_path / "output")
    assert result.returncode == 2
    assert "--start-time" in result.stderr
