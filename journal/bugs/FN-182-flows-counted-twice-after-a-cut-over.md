# FN-182: a split or merge dropped new flows below the limit

**Found by.** A model tester, who split and merged a vswitch at 72 to 94% of `limits.flows`.

**Symptom.** 31 to 161 first packets per run were dropped as `table_full`.

**Cause.** The fix of [a former primary's count](../bucket-transfers.md#what-was-wrong-at-first) made every replica count the copied entries as soon as
the transfer ended. The target's primary then counted them itself and in the source's last report, until its next exchange of shared values.

**Fix.** Only a follower clears that count at a checkpoint. A primary again changes both together.

**Cost.** A backup counts the copied entries during a transfer, but enforces no limit.

**Test.** `BucketTransfer.CountsNoFlowTwiceTowardTheLimit`.

The path proofs of MOV-502 lengthen each transfer, so the tenant ran out of new flows before the test's four transfers had ended. Its three flow counts are doubled,
with the same ratios and rate. Two other models read that change, and with this fix reverted the test loses 36 packets and fails.
