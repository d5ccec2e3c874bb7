# RST-41: restarts spread the leader's corrupted record

**State.** Fixed, by the second attempt.

**Found by.** A model tester of the fixes to the store.

**Symptom.** A follower that restarted before the next comparison copied the leader's database, with a corrupted record. After
a rolling restart all three controllers answered 503, and only a restore helped.

**Cause.** The joiner's failed checksum started no comparison on the leader. A corrupted member also left only for an intact
majority, and one intact voter is none.

**Fix.** A voter compares its keys when an unverified peer reports a problem. If a majority has the same wrong checksum, a verified
voter differs, and every member votes, the corrupted ones join again one at a time. The leader goes first, because joiners copy it.
With a retry every 5 s and a free election, that was too slow for the tester's script in 1 of 5 runs. A corrupted member now compares
about once a second, and a leader first hands its role to the intact voter. Then 8 of 8 runs passed.

**Cost.** The record is repaired after it has spread once. From the source, a
restart of the last intact replica in that time still needs a restore, so the runbook now also waits for a status without
problems of the store.

**Test.** `test_record_that_a_joining_member_copies_from_a_corrupted_leader_is_repaired`.

## Second attempt

A joiner now first makes the leader verify its checksums, and does not join after a mismatch. A corrupted leader hands its role to a voter
without one. If no voter is intact, the joiner keeps its disk for a rebuild. The repair above stays for a leader of 0.2.0, a verification that takes
over 10 s, and a bit that flips between the verification and the copy.

**Cost.** One read of all keys on the leader for each attempt to join.

**Test.** The same test now also requires an intact record as soon as the joiner votes.
