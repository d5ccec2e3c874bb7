"""The runbooks for a cut path and a lost site, with Linux hosts over VXLAN."""

import filecmp

import namespace_lab as lab
from namespace_test_base import CURL, FIREWALL, NAT, NamespaceTest, run_tests


def make_site(name, prefix, count, **settings):
    return {"name": name, "machines": [
        {"name": name, "count": count, "switches": [{"name": prefix, "poll_us": 0, **settings}]}]}


class SiteFaultTest(NamespaceTest):
    topology = {"sites": [make_site("core", "s", 3), make_site("metro", "m", 3),
                          make_site("edge", "gw", 2, gateway=True)]}

    def cut_path(self, first_site, second_site):
        switches = self.cluster.run_cli("get", "switches")["switches"]
        first, second = (
            ", ".join(view["address"].split(":")[1] for view in switches if view["site"] == site)
            for site in (first_site, second_site))
        lab.run_command(["nft", "-f", "-"], f"""
            table ip cut {{
              chain input {{
                type filter hook input priority 0
                udp sport {{ {first} }} udp dport {{ {second} }} drop
                udp sport {{ {second} }} udp dport {{ {first} }} drop
              }}
            }}
            """)

    def test_download_survives_cut_path_and_lost_site(self):
        client, server, spec = self.create_path("acme", "vxlan", [FIREWALL, NAT])
        self.cluster.apply_slice({**spec, "remote_replica": True})
        path = self.directory / "acme.received"
        path.touch()
        download = self.start_process(client, "curl", f"{CURL} http://192.0.2.11/stream/acme",
                                      "--output", str(path))

        def wait_for_progress():
            size = path.stat().st_size
            lab.wait_until(lambda: path.stat().st_size > size + 1_000_000, "the download")

        def list_client_ports():
            lines = server.run_command("ss -Htn state connected sport = 80").splitlines()
            return {int(line.rsplit(":", 1)[1]) for line in lines}

        wait_for_progress()
        self.cut_path("edge", "core")
        wait_for_progress()
        detours = self.cluster.run_cli("status")["detours"]
        self.assertIn((["core", "edge"], ["metro"]),
                      [(detour["sites"], detour["relay_sites"]) for detour in detours])
        lab.run_command("nft delete table ip cut".split())
        lab.wait_until(lambda: not self.cluster.run_cli("status")["detours"], "the return")
        wait_for_progress()

        former_ports = list_client_ports()
        for name in ("s1", "s2", "s3"):
            self.cluster.kill_switch(name)
        lab.wait_until(self.recover_core, "the recovery")
        wait_for_progress()
        client.run_command(f"{CURL} -H Connection:close http://192.0.2.11/addresses")
        # The default recovery ports are 57,472 to 65,535.
        self.assertLess(max(former_ports), 57_472)
        self.assertGreaterEqual(min(list_client_ports() - former_ports), 57_472)
        (self.directory / "stop").touch()
        self.assertEqual(download.wait(), 0)
        self.assertTrue(filecmp.cmp(path, self.directory / "acme", shallow=False))

    def recover_core(self):
        try:
            return self.cluster.run_cli("recover", "--site", "core", "--accept-state-loss")
        except RuntimeError as error:
            self.assertIn("still reaches", str(error))
            return None


if __name__ == "__main__":
    run_tests()
