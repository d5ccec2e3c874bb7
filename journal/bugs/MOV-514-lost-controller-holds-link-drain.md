# MOV-514: a lost controller held a link drain for longer than the queues last (fixed for one controller and for a restore)

**Found by** a model tester of the clients' record. One controller's crash in step 2 stopped a slice for 5.0 s, which lost 12,190 packets at 70% of its contract. After a restore, it stayed stopped until an `apply`.

**Cause.** One constant was both the lifetime of literal logging and the time after which an end asks for a fence. The fence also travels in endpoint updates, which an outdated slice does not get.

**Fix.** An end asks for the fence after four missed renewals, 0.8 s. No timer decides the outcome; the store still does.
`OrphanedDrains` resumes an end of an outdated or unknown slice once all its peers are connected and no process reports a later generation. Its links then still have both ends, and the lost store can deliver nothing more.

**What remains.** An end that is cut off from the controllers in step 2, or whose controllers lose their quorum then, still waits, and its queue can overflow. So does one whose update reached only its peer before the store was lost.
Letting the vswitch's log decide would need all ends of an update to agree without the store; see the rejected options of [MOV-60](MOV-60-update-later-than-its-lease.md). It has not been attempted.

**Cost.** A transaction that takes over 0.8 s can now be fenced, and is then repeated. In the scripts, packets waited 1.0 s after a crash and 1.6 s across a restore, and none was lost.

**Tests.** `DrainedLink.ResumesWithinItsQueueAfterItsControllerHasCrashed` and `LinkUpdateTest.DrainOfALostStoreEndsIfNoNeighborHasItsUpdate` fail without the fix.
