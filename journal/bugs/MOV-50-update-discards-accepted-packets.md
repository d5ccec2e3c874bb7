# MOV-50: an update discarded the packets in a link

**Symptom.** With no fault, a change of an attachment's gateway lost up to 157 of 1,500 packets that the former gateway had accepted.

**Cause.** The update waited only for the packets that the vswitch had taken from the link, and not for those still in it, in either direction.

**Fix.** From feature level 3 on, the update [drains](../link-drains.md) the link first, or is refused.

**Cost.** The vswitch's other links pause during the drain and the commit.

**Tests.** `LinkClosure.WaitsForTheIngressThatACutPathDelays`, `LinkClosure.RefusesToDiscardThePacketsOfABlockedReader`, and on real processes
`test_inserting_and_removing_a_vswitch`, which no longer permits a loss. All three fail without the fix. `LinkDrain.DeliversTheBacklogOfTheFormerGateway` has the workload
that showed the bug. After other changes since 558fa266, it also passes without the drain.
