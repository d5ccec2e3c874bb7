"""The commands that keep slice files in version control, and `zinnia wait`."""

import json
import os
import pathlib
import subprocess

from harness import wait_until


def run_cli(cluster, *arguments, expected_code=0, prefix=()):
    program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"
    result = subprocess.run(
        [*prefix, program, "--endpoints", cluster.endpoint, "--retry-timeout", "60s", *arguments],
        env=cluster.environment, text=True, capture_output=True)
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result


def build_spec(cluster, name):
    return {
        "name": name, "description": "yes: \"caf\u00e9\"\n# second line",
        "attachments": [{"name": port, "gateway": "gw1",
                         "stream": {"listen": f"unix:{cluster.directory}/{name}-{port}"}}
                        for port in ("lan", "wan")],
        "vswitches": [{"name": "edge", "functions": [
            {"firewall": {"rules": [{"action": "allow", "from": "inside"}]}}, {"meter": {}}]}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


def test_applying_an_export_keeps_the_generation(cluster, tmp_path):
    for name in ("first", "second"):
        (tmp_path / f"{name}.yml").write_text(json.dumps(build_spec(cluster, name)))
    run_cli(cluster, "apply", "-f", tmp_path)
    run_cli(cluster, "wait", "slices")
    (tmp_path / "export").write_text(run_cli(cluster, "export").stdout)
    run_cli(cluster, "export", "--output-directory", tmp_path / "exports")
    for path in ("export", "exports"):
        output = json.loads(run_cli(cluster, "apply", "-f", tmp_path / path, "-o", "json").stdout)
        results = {result["slice"]["name"]: (result["outcome"], result["slice"]["generation"])
                   for result in output["results"]}
        assert results["first"] == results["second"] == ("OUTCOME_UNCHANGED", "1")


def test_wait_follows_the_restart_of_a_switch(cluster):
    run_cli(cluster, "wait", "controllers", "--all")
    machine = cluster.call_api("GET", "switches/gw2")["machine"]
    arguments = cluster.kill_switch("gw2")
    wait_until(lambda: not cluster.call_api("GET", "switches/gw2")["connected"], "gw2 disconnected")
    result = run_cli(cluster, "wait", "switches", "--machine", machine, "--timeout", "100ms",
                     expected_code=6)
    assert result.stderr.endswith("timed out after 100ms: switch/gw2 is not connected\n")
    cluster.launch_switch("gw2", arguments)
    run_cli(cluster, "wait", "switches", "--site", "core")
    assert cluster.call_api("GET", "switches/gw2")["connected"]


def test_diff_reports_the_losses_of_each_change(cluster, tmp_path):
    original = json.dumps(build_spec(cluster, "compared"))
    path = tmp_path / "compared.yaml"
    path.write_text(original)
    assert "would be created" in run_cli(cluster, "diff", "-f", path, expected_code=7).stdout
    run_cli(cluster, "apply", "-f", path, "--wait")
    assert run_cli(cluster, "diff", "-f", tmp_path).stdout == ""
    function = "vswitches[edge].functions"
    for old_text, new_text, expected_path, state_loss, packet_loss in [
            ("allow", "drop", f"{function}[firewall].firewall.rules[0]", "NO", "NO"),
            (', {"meter": {}}', "", f"{function}[meter]", "YES", "NO"),
            ('{"firewall"', '{"name": "new", "firewall"', f"{function}[new]", "YES", "UNKNOWN"),
            ("gw1", "gw2", "attachments[lan].gateway", "NO", "YES"),
            ("compared-lan", "other", "attachments[lan].stream.listen", "NO", "YES"),
            ("{}", '{"idle_timeout_s": 1}', f"{function}[meter].meter.idle_timeout_s",
             "UNKNOWN", "UNKNOWN")]:
        path.write_text(original.replace(old_text, new_text, 1))
        result = run_cli(cluster, "diff", "-f", path, "-o", "json", expected_code=7)
        (diff,) = json.loads(result.stdout)["slices"]
        assert (diff["changes"][0]["path"], diff["state"]["loss"], diff["packets"]["loss"]) == (
            expected_path, f"LOSS_{state_loss}", f"LOSS_{packet_loss}")
    assert cluster.call_api("GET", "slices/compared")["generation"] == "1"


def test_export_replaces_only_a_file_of_the_same_slice(cluster, tmp_path):
    path = tmp_path / "replaced.yaml"
    original = json.dumps(build_spec(cluster, "replaced"))
    path.write_text(original)
    run_cli(cluster, "apply", "-f", path)
    run_cli(cluster, "export", "replaced", "--output-directory", tmp_path)
    run_cli(cluster, "export", "replaced", "--output-directory", tmp_path, expected_code=1,
            prefix=["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"])
    assert "name: replaced" in path.read_text()
    assert list(tmp_path.iterdir()) == [path]
    (tmp_path / "subdirectory.yaml").mkdir()
    run_cli(cluster, "diff", "-f", tmp_path)
    for text in (f"{original}\n---\n{json.dumps(build_spec(cluster, 'unapplied'))}", "jobs: []"):
        path.write_text(text)
        run_cli(cluster, "export", "replaced", "--output-directory", tmp_path, expected_code=4)
        assert path.read_text() == text
