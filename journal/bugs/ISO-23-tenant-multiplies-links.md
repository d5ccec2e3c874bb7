# ISO-23: a tenant multiplied its queues by adding links (fixed)

**Found by** a model tester of the operator's tools.

**How it showed.** A tenant raised the links between its two routers from 1 to 100, and routed packets in a loop. Switches with a capacity of 256 MiB reached 942 MiB, and 3.7 GiB in 0.2.0.

**Cause.** Queues are limited per link, and the check of a tenant's update counted functions but not links.

**Fix.** A tenant can have one link per attachment and vswitch, which suffices for any tree or ring, or as many as an operator has applied.

**Cost.** A tenant that wants a denser mesh needs an operator's `apply`. Stored slices keep their links.

**Test.** `TenantLinksTest` fails without the fix. The tester's script now ends at its refused update.
