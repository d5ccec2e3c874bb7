# ISO-728: the sub-interfaces of one busy device had separate windows

**Found by** a model tester of isolation, as a remainder of [ISO-508](ISO-508-bulk-tenants-starve-egress.md).

**Symptom.** With a `macvlan` device for each tenant on one shaped device, a light tenant lost about 40% of its egress.

**Cause.** The window belonged to the route's interface. Each took the others' datagrams for a standing queue of other programs, and grew.

**Fix.** The window belongs to the first interface with a qdisc at or below the route's. The setup thread looks that up, because the request can block.

**Cost.** Until its first result, an attachment uses a small window, and repeats the route lookup every 5 ms. Devices whose lower device is in another network namespace, and two gateway processes, still have separate windows.

**Test.** `test_the_interfaces_of_one_device_share_its_window` in `namespaces.egress_window`. The tester's script has no drop.
