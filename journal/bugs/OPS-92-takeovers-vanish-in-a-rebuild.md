# OPS-92: takeovers during a restart of the controllers raised no event

**Found by** an independent test of [OPS-76](OPS-76-merged-takeover-events.md) on real processes.

**Symptom.** Three takeovers while all controllers were stopped raised no `GatewayTakeover` event, and `takeover_count` stayed 0.
With paused controllers, all three events appeared.

**Cause.** A restart of a majority rebuilds the store. Each attachment's record then takes its active gateway from the reports, in
`adopt_attachment()`. Only the ordinary path recorded takeovers.

**Fix.** The adoption records them too. It does not after lost writes, because a lost write may have started the epoch, or counted the takeover already.

**Cost.** None.

**Test.** `test_a_takeover_while_all_controllers_are_stopped_raises_its_event`.
