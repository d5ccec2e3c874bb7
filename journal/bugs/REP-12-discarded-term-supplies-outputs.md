# REP-12: a replica of a discarded term supplies its outputs

**Found by** a model tester who tried suspected bugs on real processes.

**How it showed.** After a recovery had discarded a term, its replicas stayed retiring. At the next failover they supplied their own 20 packets in place of the primary's.

**Cause.** A new primary asked every retiring member, and a replica trusts whatever it has committed. It cannot tell from the request that its term was discarded.

**Fix.** The recovery lists the members that may hold records beyond the survivor's in `Placement.unfenced_replica_ids`, including a replaced survivor. No primary asks them for outputs.

**Cost.** Outputs that only those members hold are skipped and counted, which takes a further fault.

**Tests.** `LostMajority.ReplicasOfADiscardedTermSupplyNoOutputs` delivered the discarded term's 20 packets without the fix. `WitnessTest.MembersThatMayHoldADiscardedTermAreListedUntilTheyRetire` covers the controller.
The tester's schedule can no longer be set up: its store records the later term, which now [prevents the recovery](REP-2-update-revives-stale-primary.md).
