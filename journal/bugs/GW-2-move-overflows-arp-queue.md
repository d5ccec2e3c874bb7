# GW-2: a floating address's first move overflowed the kernel's ARP queue

**Found by** a model tester of gateways.

**Symptom.** With a remote endpoint that answered ARP after 10 ms, one planned move at 224 Mbit/s lost 219 to 264 packets, uncounted.

**Cause.** A standby sends nothing, so its kernel had not resolved the next hop. The target wrote the move's backlog at once, and the
kernel kept 208 KiB of it.

**Fix.** A standby keeps the next hop resolved, which also serves takeovers. A move waits for a new ARP reply
([GW-4](GW-4-move-commits-to-dead-path.md)), and an unresolved neighbor gives backpressure ([GW-8](GW-8-vxlan-backlog-overflows-qdisc.md)).

**Cost.** A few netlink requests per standby port and second.

**Tests.** In `namespaces.tenant_path`: `test_a_floating_address_moves_only_once_the_target_has_resolved_its_next_hop` and
`test_a_standby_resolves_its_next_hop_and_a_move_verifies_it`.
