# REP-24: a forced recovery had no effect while a cut-off primary reached the controllers (fixed)

**Found by** a model tester of the clients' record.

**How it showed.** A primary loses its tunnels but not its controllers, and one backup crashes. `zinnia recover --accept-state-loss` was accepted, and no packet passed in the next 15 s.

**Cause.** The primary answered the fence and had the latest log, so it was named the survivor again, which cleared the request.

**Fix.** A forced recovery chooses among the replicas that reach their senders and can make copies, if there is one.

**Cost.** It then discards what only the cut-off primary holds, as the operator has accepted, and raises `StateLost`.

**Test.** `Survivor.ForcedRecoveryReplacesAPrimaryThatReachesOnlyTheControllers` fails without the fix.
