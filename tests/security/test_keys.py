"""The rotation and the secrecy of slice keys."""

import base64
import json
import os
import pathlib
import re
import signal
import subprocess

from scapy.layers.inet import IP, UDP

from harness import wait_until

PROGRAM = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"


def start_rotation(tenant):
    return subprocess.Popen([PROGRAM, "rotate-key", tenant.spec["name"], "--timeout", "60s"],
                            env=tenant.cluster.environment)


def exchange_packets(tenant):
    packets = [IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=port, dport=2) for port in range(20)]
    tenant.lan.send_packets(*packets)
    tenant.wan.expect_packets(*packets)


def read_secrets(cluster, tenant):
    """Returns the slice's keys, from its record in etcd."""
    arguments = cluster.find_process("c1")[1]
    directory = arguments[arguments.index("--tls-directory") + 1]
    address = arguments[arguments.index("--store-client-listen") + 1]
    record = subprocess.run(
        ["etcdctl", f"--endpoints=https://{address}",
         f"--cacert={directory}/ca.crt", f"--cert={directory}/tls.crt",
         f"--key={directory}/tls.key", "get", f"/zinnia/state/{tenant.path}"],
        env={"PATH": os.environ["PATH"]}, capture_output=True, check=True).stdout
    return re.findall(rb"\x12\x24\x08.\x12\x20(.{32})", record, re.DOTALL)


def test_rotation_under_traffic_and_a_move_loses_nothing(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    previous_secrets = read_secrets(cluster, tenant)
    for key_id in (2, 3):
        with start_rotation(tenant) as rotation:
            if key_id == 3:
                tenant.move_vswitch()
            while rotation.poll() is None:
                exchange_packets(tenant)
        assert rotation.returncode == 0
        assert cluster.call_api("GET", f"{tenant.path}/keys") == {
            "send_key_id": key_id, "accepted_key_ids": [key_id], "pending_switches": []}
        (secret,) = read_secrets(cluster, tenant)
        assert secret not in previous_secrets
        previous_secrets.append(secret)
    exchange_packets(tenant)
    assert not any(int(count) for count in tenant.get_statistics()["drops"].values())
    assert not [reason for switch in cluster.get_switches()
                for reason, count in switch["drops"].items() if "auth" in reason and int(count)]


def test_new_key_is_not_sent_before_every_switch_has_it(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    process_id = cluster.find_process("gw2")[0]
    os.kill(process_id, signal.SIGSTOP)
    try:
        cluster.call_api("POST", f"{tenant.path}/keys/rotate")
        wait_until(lambda: cluster.call_api("GET", f"{tenant.path}/keys") == {
            "send_key_id": 1, "accepted_key_ids": [1, 2], "pending_switches": ["gw2"]},
            "only gw2 pending")
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: cluster.call_api("GET", f"{tenant.path}/keys")["accepted_key_ids"] == [2],
               "the end of the rotation")
    exchange_packets(tenant)


def contains_secret(text, secret):
    """Searches for the raw, hexadecimal and protobuf text forms, and base64 at any alignment."""
    forms = [secret, secret.hex().encode(), secret.hex().upper().encode(), b'secret: "',
             *(base64.b64encode(secret[offset:offset + 27]) for offset in range(3))]
    return any(form in text for form in forms)


def test_no_key_in_any_log_or_reply(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    secrets = read_secrets(cluster, tenant)
    with start_rotation(tenant):
        tenant.move_vswitch()
    secrets += read_secrets(cluster, tenant)
    assert len(set(secrets)) == 2
    backup = cluster.call_api("POST", "backup")
    assert contains_secret(pathlib.Path(backup["path"]).read_bytes(), secrets[1])
    secrets += [path.read_bytes().splitlines()[2] for path in cluster.ca_directory.rglob("*.key")]

    names = {"slices": tenant.spec["name"], "switches": tenant.get_vswitch()["primary"],
             **{kind: cluster.call_api("GET", kind)[kind][-1]["id"]
                for kind in ("operations", "moves")}}
    replies = [backup, cluster.call_api("PUT", tenant.path, tenant.spec)]
    for template, methods in cluster.call_api("GET", "openapi.json")["paths"].items():
        if "get" in methods and template.startswith("/v1/"):
            path = template.removeprefix("/v1/")
            path = path.format(name=names.get(path.split("/")[0]))
            try:
                replies.append(cluster.call_api("GET", path))
            except RuntimeError as error:
                replies.append(str(error))
    logs = [*cluster.log_directory.glob("*.log"), *cluster.ca_directory.parent.rglob("etcd.log")]
    assert len(logs) >= 14
    text = json.dumps(replies).encode() + b"".join(path.read_bytes() for path in logs)
    assert not any(contains_secret(text, secret) for secret in secrets)
