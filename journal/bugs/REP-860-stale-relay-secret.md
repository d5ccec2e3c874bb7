# REP-860: a restart in place from 0.3.0 left a stale relay secret (fixed)

**Found by** a model tester of restores, as a lead. A test with fake switches showed that `recover --site` probed such a gateway with tickets that it cannot verify, so it counted as silent.

**Cause.** Release 0.3.0 draws the secret at each start, and 0.3.1 derives it. A restart in place changes it without a new registration, and only a registration stored it.

**Fix.** The controller stores the secret of the latest `Hello` whenever it differs. A comparison of the execution ID would miss a restart from 0.3.0 to 0.3.0.

**Cost.** One more write for such a restart.

**Test.** `SiteRecoveryTest.ProbesAGatewayWithTheRelaySecretOfItsRestartInPlace` fails without the fix.
