# FN-1080: a new shard ignored the recovery ports after a recovery from its remote replica

**Found by** a model tester of the operator's tools, on real processes. [FN-947](FN-943-loss-counts-in-shards-and-upgrades.md)'s fix caused it.

**How it showed.** A NAT lost its state, was split after the UDP period, got a remote replica, and lost its site. The new shard allocated the ports of the lost mappings, and 19 to 21 of 400 replies reached other subscribers.

**Cause.** A new shard's count has flags for the periods that had ended at its creation. `Primary::start_term` added the recovery to the encoded count, which kept them. A load balancer's holds depend on the same flags.

**Fix.** It decodes the count, and clears both flags. That has no cost.

**Test.** `StateLossCountTest.ARecoveryClearsTheFlagsOfEndedPeriods` fails without the fix.
