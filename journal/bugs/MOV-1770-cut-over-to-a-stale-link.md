# MOV-1770: a cut-over sends packets to a gateway's former generation

**Symptom.** A simulated run with `--transfers` lost five packets outside any fault window, 0.3 s after a crashed gateway had restarted.

**Cause.** A shard learns of a restarted neighbor from its packets or from a controller. A transfer's target has no packets, and its controller was late.
The source had reset its link, delivered the buckets' packets, and cut over. The target queued them for the former generation, and counted them as
`link_reset` when it learned of the new one. Release 0.3.1 has the same logic; it was not run.

**Fix.** The source sends the target its neighbors' locations when it starts the pause, and again before the cut-over's record.

**Cost.** Two redirects per link and attempt. No format changes.

**Test.** `BucketTransfer.TheTargetLearnsOfARestartedGatewayBeforeTheCutOver` loses packets without the fix. It was not tried on real processes.

**Remainder**, inferred and without a test. Redirects are not acknowledged, and reach only the target's primary. If both are lost, or the target fails over first,
the loss returns. The generations belong in the cut-over's stage record, which needs a new format.
