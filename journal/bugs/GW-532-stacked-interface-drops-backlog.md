# GW-532: behind a shaped bridge, a busy interface counts as a failed resolution

**Found by** a model tester of the fabric's edge.

**Symptom.** 40 tenants that loaded a shaped bridge by half lost 17% of their egress as `attachment_down`. The qdisc dropped nothing.

**Cause** (inferred). The lower device repeats each send's timestamp when the packet leaves the qdisc. Those filled the socket's minimal error queue, so the next send's was discarded, as if it waited for a neighbor.
Behind the other attachments' windows, that wait reached the timeout of 300 ms.

**Fix.** The error queue has room for a backlog's timestamps, and the [common window](ISO-508-bulk-tenants-starve-egress.md) keeps each wait far below the timeout. The two were not measured separately.

**Result.** In the tester's case, the qdisc sent every frame in each run whose counter was read, and no slice counted a drop. On an overloaded machine the script's own receiver falls behind its deadline, also with 0.3.0 and without the bridge.

**Cost.** None.

**Test.** `test_backlogs_wait_behind_a_shaped_bridge` in `namespaces.egress_window`.
