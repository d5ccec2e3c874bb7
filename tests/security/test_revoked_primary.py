"""A drain moves the replicas of a switch whose certificate is revoked."""

from harness import wait_until
from security_support import get_flag, run_program


def test_drain_moves_a_revoked_primary(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    primary = tenant.get_vswitch()["primary"]
    directories = [get_flag(cluster, name, "--tls-directory") for name in ("c1", "c2", "c3")]
    for arguments in (["revoke", "switch", primary], ["trust", *directories]):
        run_program("zinnia", "pki", *arguments, "--ca", cluster.ca_directory).check_returncode()
    wait_until(lambda: not cluster.call_api("GET", f"switches/{primary}")["connected"],
               "the disconnection of the primary")

    def start_drain():
        """The controller refuses with 503 while another one still reports a connection."""
        try:
            return cluster.call_api("POST", "operations", {"drain": {"of": {"name": primary}}})
        except RuntimeError as error:
            assert ": 503 " in str(error)
            return None

    path = f"operations/{wait_until(start_drain, 'the start of the drain')['id']}"
    wait_until(lambda: cluster.call_api("GET", path)["state"] != "STATE_RUNNING",
               "the end of the drain")
    assert cluster.call_api("GET", path)["safe_to_stop"] == [primary]
    assert tenant.get_vswitch()["primary"] != primary
    tenant.wait_until_protected()
