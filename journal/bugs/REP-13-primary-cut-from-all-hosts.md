# REP-13: a primary that reaches only its gateways stops traffic

**Found by** a model's lab scenario.

**How it showed.** With `backups: 1`, a primary that was cut off from all other hosts stopped traffic for the whole cut of 15 s, although its backup was intact.

**Cause.** It reached its senders, so it stayed the predicted survivor, and the fence waited for a tentative copy that could never finish.

**Fix and cost.** As for [REP-7](REP-7-cut-off-member-is-the-survivor.md): after two failed copies, the backup becomes the survivor.

**Test.** `Survivor.PrimaryThatReachesOnlyItsGatewaysIsReplaced` delayed packets by 20 s without the fix. In one run with it, the lab scenario lost nothing, and its worst delay was 936 ms.
