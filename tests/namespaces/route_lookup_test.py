"""A standby probes the next hop that the kernel would choose for its floating address."""

import json

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests

SOURCE = "from 172.16.0.96/28"
# Each case precedes a rule that selects table 100 by source.
RULE_CASES = [
    ["to 172.16.0.0/24 table 101"],
    ["to 10.0.0.0/8 table 101"],
    [f"not {SOURCE} table 101"],
    ["not fwmark 1 table 101"],
    [f"{SOURCE} iif underlay table 101"],
    ["iif lo table 101"],
    [f"{SOURCE} oif underlay table 101"],
    ["ipproto 17 dport 4789 table 101"],
    [f"{SOURCE} ipproto 6 table 101"],
    [f"{SOURCE} dport 53 table 101"],
    [f"{SOURCE} tos 0x10 table 101"],
    [f"{SOURCE} table 101 suppress_prefixlength 0"],
    [f"{SOURCE} table 101 suppress_ifgroup 0"],
    [f"{SOURCE} goto 100", "table 101"],
    [f"{SOURCE} table 102", "table 101"],
]


class RouteLookupTest(tenant_path_test.TenantPathBase):
    def test_the_standby_evaluates_rules_as_the_kernel_does(self):
        # The kernel looks up routes from this address, which the same rules match.
        self.standby.configure_network(f"""
            address add 172.16.0.99 dev lo
            rule add priority 100 {SOURCE} table 100
            route add throw default table 102""")
        self.create_slice(self.floating_port)
        for index, rules in enumerate(RULE_CASES):
            commands = "".join(f"rule add priority {priority} {rule}\n"
                               for priority, rule in enumerate(rules, 1))
            self.standby.configure_network(f"""{commands}
                route replace default via 172.16.0.{150 + index} table 100
                route replace default via 172.16.0.{200 + index} table 101""")
            (route,) = json.loads(self.standby.run_command(
                f"ip -json route get {self.tenant_address} from 172.16.0.99 ipproto 17 dport 4789"))
            lab.wait_until(lambda: self.standby.run_command(f"ip neighbor show {route['gateway']}"),
                           f"probe of {route['gateway']} with the rules {rules}")
            self.standby.configure_network(commands.replace("rule add", "rule del"))

    def test_a_move_verifies_every_next_hop_of_a_multipath_route(self):
        self.create_slice(self.floating_port)
        self.standby.run_command("sysctl net.ipv4.fib_multipath_hash_policy=1")
        self.standby.configure_network(f"""
            rule add {SOURCE} table 100
            route add default table 100 nexthop via {self.tenant_address} nexthop via 172.16.0.250
            """)
        self.check_move_fails("gw2 does not reach the next hop")
        self.standby.run_command("sysctl net.ipv4.fib_multipath_use_neigh=1")
        self.move_lan()

    def test_a_move_verifies_the_next_hop_in_a_table_of_200000_routes(self):
        routes = "".join(
            f"route add 10.{index >> 16}.{index >> 8 & 255}.{index & 255} dev underlay table 100\n"
            for index in range(200000))
        for host, next_hop in zip(self.gateways.values(), (self.tenant_address, "172.16.0.250")):
            host.configure_network(f"""{routes}
                rule add {SOURCE} table 100
                route add default via {next_hop} table 100""")
        self.create_slice(self.floating_port)
        self.check_move_fails("gw2 does not reach the next hop")
        lab.wait_until(lambda: self.standby.run_command("ip neighbor show 172.16.0.250"), "probe")


if __name__ == "__main__":
    run_tests()
