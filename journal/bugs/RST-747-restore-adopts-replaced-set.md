# RST-747: a restore adopted replicas that a recovery had replaced (fixed, with a remainder)

**Found by** a model tester of restores. Two or three members were cut off, and the vswitch recovered without them. After a restore they connected 0.1 s before the others.
Their set was adopted, the working backups were deleted, and 0 of 200 flows passed, for good and without `StateLost`.

**Cause.** Two members' reports confirmed a placement at once, on the assumption that they would know of any fence. Members that were cut off do not. A neighbor's later epoch prevented the adoption, but nothing waited for a neighbor.

**Fix.** If the store may have lost writes, a majority's placement also needs a chain of reported links from a connected gateway, or, after 3 s, the connection of every registered switch that can hold a replica.
In the first 3 s, all gateways of the slice must be connected too, since one may have been cut off with the members.

The report of any neighbor would not do: the vswitches of a slice usually share a site, so replaced sets would attest each other.

**Cost.** A vswitch stays unconfirmed if no gateway reports its slice and some switch is down. `zinnia recover SLICE --accept-state-loss` ends that. With a gateway down, the confirmation takes 3 s.

**The adoption cannot always be right.** After a *forced* recovery, a gateway that was cut off with the members still attests their set if the other gateways and the later set stay disconnected for over 3 s.
The controller cannot tell that from the loss of the other site. Requiring every gateway would leave each slice with a standby in a lost site unconfirmed. An automatic recovery needs every neighbor, so any gateway knows of it.

**Tests.** Two tests of `ReplacedSetTest` fail without the fix, and two bound the delay. The tester's script holds in both variants, and with a delay of 6 s.

## Second fix: the adoption is reversible

A test with fake switches showed that case, and one on real processes that of RST-825, in which all gateways have restarted. The later set was deleted when it connected.

**Fix.** A lost placement with a higher generation and epoch proves that the adopted set was abandoned. While a switch reports one, no switch is told to free its replica.
Once two of its members report it, it replaces the record, with `StateLost`. The neighbors already follow its higher epoch.

One member's report is not enough, because that placement may be outdated too. Suspending the abandoned set's moves meanwhile was rejected: if the later set never returns, nothing would end that.

**Cost.** The flows that the abandoned set has admitted since the restore are lost. A single member of the later set keeps its replica until the vswitch next moves.

**What remains.** A move, a repair or a fence gives the abandoned set an epoch of the restored store, which outranks the later set's at every neighbor. Members that were only paused
had the recovery's fence in their sockets, and so were fenced again at the adoption.

**Tests.** `AdoptedReplacedSetTest.YieldsToTheLaterSetOnceThatConnects` and `test_adopted_abandoned_replicas_yield_to_the_set_that_replaced_them` fail without the fix.
Expected failure: `KnownBugPrevailsIfItMovesBeforeTheLaterSetConnects`.

A model tester of this fix reported, as a lead, that flows were lost in a case with a split. It is untraced.

**Rejected for the remainder,** by reading: adopting the later set despite its lower epoch, and fencing it for a higher one. The neighbors have followed the abandoned set by then, so the later set's links could not continue.
