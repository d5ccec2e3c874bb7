# GW-605: other tenants' TAP devices kept a killed gateway's anycast route for 2 s

**Found by** a model tester of clients. A gateway of a VXLAN group also had 120 TAP devices, and was killed. Its route ended after 1.9 to 2.2 s
instead of 0.2 s, and the group's tenant lost 329 to 367 datagrams instead of 46 to 60.

**Cause.** The withdrawal relies on Linux closing the TUN descriptor. Linux releases a dead process's files one after another, from the highest number down, and deleting each TAP device takes about 25 ms.

**Fix.** The TUN descriptor gets the last number of the descriptor table.

**Cost.** None. Linux does not promise that order; with another one, the address still expires after 2 s.

**Test.** `test_a_killed_gateway_loses_its_route_before_its_tap_devices` in `namespaces.anycast_path` checks the order of the deletions. The case with 120 devices was not repeated.
