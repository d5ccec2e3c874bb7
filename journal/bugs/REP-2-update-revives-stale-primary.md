# REP-2: an update lets a stale primary continue

**Found by** a model tester of replication, and one who tried suspected bugs.

**How it showed.** The backups of a cut-off primary admitted 1,000 flows and were then lost or paused. After `apply` renamed the attachments or rewired the links,
the stale primary continued with none of those flows, and without `StateLost`.

**Cause.** A new link has accepted no view, so it cannot refute the neighbors' proof. The guard against removed neighbors read the primary's uncommitted configuration,
which already had the new ones. The proof also ignored the later term in the store.

**Fix.** The proof needs a survivor that has committed the store's configuration, and no restore since that configuration was written. A later term in the store refutes it.
The transaction requires an unchanged slice. See [the decision](../witnesses-of-a-later-term.md).

**Cost.** A primary without backups waits for one if its vswitch was updated after their loss, if the store was restored or twice rebuilt since its last update,
or if its switch is too old to report the committed version.

**Tests.** `WitnessTest` has one case for each condition, and Spin has `LINK_UPDATE`. All fail with the former rule.
`RestoreTest.LostMajorityNeedsAnOperatorAfterARestoreButLosesNoState` demanded the proof after a restore. Its replacement requires the same replica to continue, with `StateLost`.
