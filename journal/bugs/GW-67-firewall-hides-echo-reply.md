# GW-67: a firewall that admits only the machine's own pings aborted the move of a silent tenant

**State.** Fixed. It was the remainder of GW-58, and never released.

**Found by** a model tester of the gateway fixes.

**Symptom.** The target's firewall dropped ICMP except to its link's subnet. Every drain towards it failed with "the underlay does not send to gateway gw2". No packet was lost.

**Cause.** Only the request from the machine's own address got its reply through the firewall, as if the route were missing. By inference, that could also cause GW-60's takeover.

**Fix.** A packet socket sees the reply before the firewall does. All four drains of the script then succeeded.

**Cost.** While a gateway pings, the kernel runs one short filter for each IPv4 packet that it receives, which was not measured.
By inference, the same rule on a router in front of only the target still aborts the move, without loss.

**Test.** `test_a_silent_tenant_moves_if_the_firewall_drops_icmp_to_the_floating_address` in `namespaces.floating_order`.
