# GW-72: a drain committed to a gateway with a smaller MTU

**Symptom.** After the drain, every full-sized frame was dropped as `underlay_mtu`, and the slice was `protected`.

**Cause.** The target showed only that its next hop answered ARP.

**Fix.** Its [proof](../path-proofs.md) includes the MTU of its interface and a full-sized ping, as far as the source has them. A takeover prefers a standby whose MTU suffices.

**Cost.** One comparison for each sent frame, and one full-sized ping from each gateway of a move.

**Tests.** `namespaces.underlay_link`, in which 558fa266 commits the move, and `PathProofTest`.
