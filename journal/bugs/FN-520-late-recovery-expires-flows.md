# FN-520: a late recovery expires flows that sent throughout the outage

**Found by** a model tester of sites.

**How it showed.** After a recovery 15 s after the loss, with `udp_s: 12`, 40 to 64 of 64 mappings changed.

**Cause.** The copy's clock includes the outage, and the restart of the links drops the packets that would have refreshed the entries.

**Fix.** The recovering primary judges expiry as of the copy's last record, for as long as the outage lasted and at most 300 s. Stopping the clock instead was rejected on paper: the mapping log's times would be wrong by the outage.

**What remains (inferred).** The hold is not replicated, so a further move ends it. A flow that is silent for longer than the hold, and one of a vswitch that survived behind the lost one, can still expire.

**Cost.** Idle entries stay, and admit packets, for up to 300 s after a recovery.

**Test.** `RemoteReplica.ALateRecoveryKeepsSessionsWhoseTimeoutEndedDuringTheOutage` fails without the fix.
