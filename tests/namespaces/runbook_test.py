"""Runs the commands of docs/runbooks.md for racks and sites, with Linux hosts over VXLAN."""

import filecmp
import pathlib
import re
import shlex
import subprocess

import namespace_lab as lab
import sites_test_base
from namespace_test_base import CURL, FIREWALL, NAT, run_tests

RUNBOOKS = (pathlib.Path(__file__).resolve().parents[2] / "docs/runbooks.md").read_text()


class Cluster(sites_test_base.Cluster):
    def apply_slice(self, spec):
        """Only slice `plain` has no standby gateway and no remote replica."""
        (vswitch,) = spec["vswitches"]
        del vswitch["initial_backups"]
        vswitch["site"] = "core"
        lan, wan = spec["attachments"]
        del lan["gateway"], wan["gateway"]
        if spec["name"] == "plain":
            lan["gateways"] = wan["gateways"] = ["gw1"]
        else:
            lan["gateways"], wan["gateways"] = ["gw1", "gw2"], ["gw2", "gw1"]
            spec["remote_replica"] = True
        lab.Cluster.apply_slice(self, spec)


class RunbookTest(sites_test_base.SitesTest):
    locations = {"s1": "core --rack r1", "s2": "core --rack r2", "s3": "core --rack r3",
                 "s4": "core --rack r4", "gw1": "core --rack r1",
                 "s5": "metro", "s6": "metro", "s7": "metro", "gw2": "metro",
                 "s8": "west", "s9": "west", "s10": "west"}
    cluster_class = Cluster
    core_names = ["gw1", "s1", "s2", "s3", "s4"]
    floating_offset = 0

    def get_floating_address(self, attachment_number):
        return super().get_floating_address(self.floating_offset + attachment_number)

    def run_zinnia(self, arguments):
        """Returns the output, or None if a recovery is to be repeated."""
        result = subprocess.run(
            [self.cluster.binary_directory / "zinnia", "--insecure", "--endpoints",
             "127.0.0.1:7480", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            text=True, timeout=lab.TIMEOUT_S, check=False)
        if arguments[0] == "recover" and "still reaches" in result.stdout:
            return None
        self.assertEqual(result.returncode, 0, result.stdout)
        return result.stdout

    def follow_runbook(self, title, *manual_steps, slice_names=()):
        """Calls one of `manual_steps` for each comment line. Returns the output by subcommand."""
        section = RUNBOOKS.split(f"## {title}\n")[1].split("\n## ")[0]
        outputs = {}
        steps = list(manual_steps)
        for line in re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1].splitlines():
            if line.startswith("#"):
                steps.pop(0)()
                continue
            for name in slice_names if "SLICE" in line else [""]:
                program, *arguments = shlex.split(line.replace("SLICE", name), comments=True)
                self.assertEqual(program, "zinnia")

                def run_line():
                    outputs[arguments[0]] = self.run_zinnia(arguments)
                    return outputs[arguments[0]] is not None

                lab.wait_until(run_line, f"success of {line}")
                print(f"$ {line}\n{outputs[arguments[0]]}", flush=True)
        self.assertEqual(steps, [])
        return outputs

    def wait_for_progress(self):
        size = self.download_path.stat().st_size
        lab.wait_until(lambda: self.download_path.stat().st_size > size + 100_000, "download")

    def list_sites(self, name="acme"):
        """Returns those of the primary and of the gateways of `lan` and `wan`."""
        view = self.cluster.run_cli("get", "slice", name)
        return [self.locations[switch].split()[0] for switch in (
            view["vswitches"][0]["primary"], *(item["gateway"] for item in view["attachments"]))]

    def restart_switches(self, names):
        self.stop_switches(names)
        self.wait_for_progress()
        for name in names:
            self.restart_daemon(name)

    def wait_for_event(self, name):
        lab.wait_until(lambda: name in self.run_zinnia(["events"]), name)

    def check_home_state(self):
        self.assertEqual(self.list_sites(), ["core", "core", "metro"])
        lab.wait_until(lambda: not self.cluster.run_cli("status")["problems"], "end of problems")
        self.wait_for_progress()

    def test_one_download_survives_each_runbook(self):
        self.start_cluster()
        client, _, _ = self.create_path("acme", "vxlan", [FIREWALL, NAT])
        self.download_path = self.directory / "acme.received"
        self.download_path.touch()
        download = self.start_process(client, "curl", f"{CURL} http://192.0.2.11/stream/acme",
                                      "--output", str(self.download_path))
        self.check_home_state()
        for check_runbook in (
                self.check_cut_path, self.check_rack_maintenance, self.check_rack_loss,
                self.check_site_evacuation, self.check_site_loss):
            check_runbook()
            self.check_home_state()
        (self.directory / "stop").touch()
        self.assertEqual(download.wait(lab.TIMEOUT_S), 0)
        self.assertTrue(filecmp.cmp(self.download_path, self.directory / "acme", shallow=False))

    def check_cut_path(self):
        switches = self.cluster.run_cli("get", "switches")["switches"]
        core, metro = (", ".join(view["address"].replace(":", " . ") for view in switches
                                 if view["site"] == site) for site in ("core", "metro"))
        rules = f"""table ip cut {{
              chain input {{
                type filter hook input priority 0
                ip saddr . udp sport {{ {core} }} ip daddr . udp dport {{ {metro} }} drop
                ip saddr . udp sport {{ {metro} }} ip daddr . udp dport {{ {core} }} drop
              }}
            }}
            """
        prefixes = [[], *(host.prefix for host in self.gateways.values())]
        for prefix in prefixes:
            lab.run_command([*prefix, "nft", "-f", "-"], rules)
        self.wait_for_event("DetourStarted")
        self.wait_for_progress()

        def repair_path():
            for prefix in prefixes:
                lab.run_command([*prefix, *"nft delete table ip cut".split()])
            self.wait_for_event("DetourEnded")

        outputs = self.follow_runbook("A path between two sites fails", repair_path)
        self.assertIn("between sites core and metro take a detour through west", outputs["status"])
        self.assertIn("DetourEnded", outputs["events"])

    def check_rack_maintenance(self):
        outputs = self.follow_runbook("Maintain or lose a rack",
                                      lambda: self.restart_switches(["gw1", "s1"]))
        self.assertIn("AFTER-FAILURE", outputs["get"])
        self.assertIn("safe to stop", outputs["drain"])

    def check_rack_loss(self):
        self.restart_switches(["gw1", "s1"])
        self.wait_for_switches()
        self.run_zinnia(["rebalance"])

    def check_site_evacuation(self):
        outputs = self.follow_runbook("Evacuate a site",
                                      lambda: self.restart_switches(self.core_names))
        self.assertIn("safe to stop", outputs["drain"])

    def check_site_loss(self):
        self.floating_offset = 2
        client, _, spec = self.create_path("plain", "vxlan", [FIREWALL, NAT])
        request = f"{CURL} http://192.0.2.11/addresses"
        client.run_command(request)
        self.stop_switches(self.core_names)

        def apply_other_gateways():
            for attachment in spec["attachments"]:
                attachment["gateways"] = ["gw2"]
            lab.Cluster.apply_slice(self.cluster, spec)

        def repair_site():
            self.wait_for_progress()
            client.run_command(request)
            for name in self.core_names:
                self.restart_daemon(name)

        outputs = self.follow_runbook("A site is lost", apply_other_gateways, repair_site,
                                      slice_names=("acme", "plain"))
        self.assertRegex(outputs["status"], "StateLost.*acme/edge.*copy was")
        self.assertRegex(outputs["status"], "StateLost.*plain/edge")
        self.assertEqual(self.list_sites("plain"), ["core", "metro", "metro"])
        client.run_command(request)


if __name__ == "__main__":
    run_tests()
