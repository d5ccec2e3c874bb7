# MOV-17: primaries on a slow machine, proofs after a fallen MTU, and replayed first contacts

**Found by** the audit and a model's design review. All three parts are fixed.

## Fixed: adjacent primaries stayed on a slow machine

**Symptom.** Another fix shifted the timing of `Failover.AdjacentPrimariesLeaveASlowHost`, which then failed. The second primary stayed for the whole 2 s in 7 of 40 seeds.

**Cause.** It had a better backup, and deferred the transfer by 200 ms for its neighbor. Congestion control ended the loss meanwhile, so the path no longer counted as degraded.

**Fix.** A degraded path counts as such for as long as there is a better candidate. In all 40 seeds both primaries then left within 530 ms.
A first attempt made a primary share the bad paths of its neighbor on the same switch. Seeds still failed, and it was removed.

**Cost.** A loss that ends by itself within that delay now causes a transfer.

## Fixed: a proof missed a fallen MTU

**Cause.** For 10 s after a full-size proof, unpadded datagrams renewed it.

**Fix.** Renewals have 1,024 bytes, above which the MTU search adapts. A path that answers but drops its proofs for 0.8 s is reported as missing, so the move aborts.

**Cost.** About 1 KB more per path and direction in each survey.

**Test.** `PathProof.FindsAnMtuThatHasJustFallen` was the expected-failure test.

## Fixed: a replayed first contact replaced a session

**Symptom.** The offer of a peer's former process replaced the working session, and another slice's next message was dropped.

**Fix.** The offer of another process replaces a session only in a datagram with a new acknowledgement. Until then, messages leave under their slices' keys, which either process can read.

**Cost.** The session with a restarted peer starts one round trip later.

**Test.** `SessionTest.ReplayedOfferOfAFormerProcessKeepsTheSession` fails without the fix.
