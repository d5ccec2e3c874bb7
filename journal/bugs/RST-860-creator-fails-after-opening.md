# RST-860: a creator whose etcd failed after the store had opened was chosen again for ever (fixed)

**Found by** a model reviewer of the journal, as a lead. On real processes, c1's etcd was killed 0.5 s after each opening, before the third member had joined.
The store was rebuilt by c1 every 4.5 s for the 60 s of observation, and was open for 0.6 s each time. A failure during the first join was already handled by RST-53's fix.

**Cause.** A member forgot its failed creations as soon as the store was open. With two voters of three, the creator's failure still ends the quorum.

**Fix.** It forgets them only once all replicas vote.

**Cost.** While a replica is missing, the fourth rebuild in a row has another creator, even if that has a newer etcd.

**Test.** `test_another_replica_replaces_a_creator_whose_etcd_fails_after_every_start` fails without the fix, in the case after the opening.
