# MOV-514: a lost controller held a link drain for longer than the queues last (fixed for one controller and for a restore)

**Found by** a model tester of the clients' record. One controller's crash in step 2 stopped a slice for 5.0 s, which lost 12,190 packets at 70% of its contract. After a restore, it stayed stopped until an `apply`.

**Cause.** One constant was both the lifetime of literal logging and the time after which an end asks for a fence. The fence also travels in endpoint updates, which an outdated slice does not get.

**Fix.** An end asks for the fence after four missed renewals, 0.8 s. No timer decides the outcome; the store still does.
`OrphanedDrains` resumes an end of an outdated or unknown slice once all its peers are connected and no process reports a later generation. Its links then still have both ends, and the lost store can deliver nothing more.

**What remains.** An end that is cut off from the controllers in step 2, or whose controllers lose their quorum then, still waits, and its queue can overflow. So does one whose update reached only its peer before the store was lost.
Letting the vswitch's log decide would need all ends of an update to agree without the store; see the rejected options of [MOV-60](MOV-60-update-later-than-its-lease.md). It has not been attempted.

**Cost.** A transaction that takes over 0.8 s can now be fenced, and is then repeated. In the scripts, packets waited 1.0 s after a crash and 1.6 s across a restore, and none was lost.

**Tests.** `DrainedLink.ResumesWithinItsQueueAfterItsControllerHasCrashed` and `LinkUpdateTest.DrainOfALostStoreEndsIfNoNeighborHasItsUpdate` fail without the fix.

## Designs for the remainder

None was built. `LinkDrain.KnownBugStopsTrafficWithoutControllers` is the expected failure.

An end that has reported its drain has voted in a two-phase commit whose decision is in the store. Without a controller, it cannot tell an update that never committed from one that a new vswitch
or another end already runs. Resuming is wrong in the second case, and it lacks the configuration to continue. So no rule of that end alone can end the wait.

| Design | What it covers | What it needs |
|---|---|---|
| An end that has not reported its drain resumes alone, and tells its peers | Only a fault before the last report. The wait for the transaction remains, which is most of step 2 on a working link. | A message between ends, and a logged record of each vote, because a successor cannot know whether its predecessor has reported |
| A peer relays the update or the fence | An end that is cut off, but no loss of the quorum | Reliable transfer of whole configurations between switches, also from a vswitch that the update deletes |
| One vswitch's log decides, as for a handoff | Everything | Two stored versions of a slice, which repairs, splits and restores must both respect; new vswitches and keys at every end before step 2; and a vote and a decision between ends that are not neighbors |

Only the last keeps the promise. It replaces the protocol of every update that ends a link.
