"""A drain takes the attachments of a gateway whose certificate is revoked."""

from scapy.layers.inet import IP, UDP

from harness import Attachment, wait_until
from security_support import get_flag, run_program

PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=5000, dport=6000)


def test_drain_takes_the_attachment_of_a_revoked_gateway(cluster):
    def get_lan():
        return cluster.call_api("GET", "slices/mobile")["attachments"][0]

    cluster.call_api("PUT", "slices/mobile", {
        "name": "mobile",
        "attachments": [
            {"name": "lan", "gateways": ["gw1", "gw2"],
             "stream": {"listen": f"unix:{cluster.directory}/lan-{{gateway}}"}},
            {"name": "wan", "gateway": "gw2",
             "stream": {"listen": f"unix:{cluster.directory}/wan"}}],
        "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
    wait_until(lambda: cluster.call_api("GET", "slices/mobile")["health"] == "HEALTH_PROTECTED"
               and get_lan()["standbys"] == ["gw2"], "a standby")
    revoked, standby, wan = (Attachment(cluster.directory / name)
                             for name in ("lan-gw1", "lan-gw2", "wan"))
    first_start_record = revoked.receive_frame()
    directories = [get_flag(cluster, name, "--tls-directory") for name in ("c1", "c2", "c3")]
    for arguments in (["revoke", "switch", "gw1"], ["trust", *directories]):
        run_program("zinnia", "pki", *arguments, "--ca", cluster.ca_directory).check_returncode()
    wait_until(lambda: not cluster.call_api("GET", "switches/gw1")["connected"],
               "the disconnection of gw1")

    def start_drain():
        """The controller refuses with 503 while another one still reports a connection."""
        try:
            return cluster.call_api("POST", "operations",
                                    {"drain": {"of": {"name": "gw1"}, "allow_packet_loss": True}})
        except RuntimeError as error:
            assert ": 503 " in str(error)
            return None

    path = f"operations/{wait_until(start_drain, 'the start of the drain')['id']}"
    wait_until(lambda: cluster.call_api("GET", path)["state"] != "STATE_RUNNING",
               "the end of the drain")
    assert cluster.call_api("GET", path)["safe_to_stop"] == ["gw1"]
    assert standby.receive_frame() > first_start_record
    revoked.send_packets(PACKET / "revoked")
    for sender, receiver in ((standby, wan), (wan, standby)):
        sender.send_packets(PACKET)
        receiver.expect_packets(PACKET)
    cluster.call_api("POST", "slices/mobile/keys/rotate", {})
    wait_until(lambda: cluster.call_api("GET", "slices/mobile/keys")["accepted_key_ids"] == [2],
               "the end of the key rotation")
