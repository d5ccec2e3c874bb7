"""A drain moves the replicas of a switch whose certificate is revoked."""

from harness import wait_until
from known_bugs import check_promise, mark_known_bug
from security_support import get_flag, run_program


# On a loaded machine, an election may replace the primary first.
@mark_known_bug("SEC-10", depends_on_race=True)
def test_drain_moves_a_revoked_primary(cluster, create_slice):
    tenant = create_slice({"meter": {}})
    primary = tenant.get_vswitch()["primary"]
    directories = [get_flag(cluster, name, "--tls-directory") for name in ("c1", "c2", "c3")]
    for arguments in (["revoke", "switch", primary], ["trust", *directories]):
        run_program("zinnia", "pki", *arguments, "--ca", cluster.ca_directory).check_returncode()
    wait_until(lambda: not cluster.call_api("GET", f"switches/{primary}")["connected"],
               "the disconnection of the primary")

    def plan_drain():
        """The controller refuses with 503 while another one still reports a connection."""
        try:
            return cluster.call_api("POST", "operations",
                                    {"dry_run": True, "drain": {"of": {"name": primary}}})
        except RuntimeError as error:
            assert ": 503 " in str(error)
            return None

    plan = wait_until(plan_drain, "the plan of the drain")
    check_promise(plan["moves"], f"a drain plans no move from the revoked primary {primary}")
