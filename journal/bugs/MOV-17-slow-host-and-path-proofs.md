# MOV-17: primaries on a slow machine, proofs after a fallen MTU, and replayed first contacts

**Found by** the audit and a model's design review. One of the three parts is fixed.

## Fixed: adjacent primaries stayed on a slow machine

**Symptom.** Another fix shifted the timing of `Failover.AdjacentPrimariesLeaveASlowHost`, which then failed. The second primary stayed for the whole 2 s in 7 of 40 seeds.

**Cause.** It had a better backup, and deferred the transfer by 200 ms for its neighbor. Congestion control ended the loss meanwhile, so the path no longer counted as degraded.

**Fix.** A degraded path counts as such for as long as there is a better candidate. In all 40 seeds both primaries then left within 530 ms.
A first attempt made a primary share the bad paths of its neighbor on the same switch. Seeds still failed, and it was removed.

**Cost.** A loss that ends by itself within that delay now causes a transfer.

## Open

- For 10 s after a full-size proof, small datagrams renew it, so a move misses an MTU that has fallen below 1,024 bytes. `KnownBug.PathProofMissesAFallenMtu` shows it. No fix was tried.
- A replayed first-contact frame may reset a session. It has not been reproduced, and has no test.
