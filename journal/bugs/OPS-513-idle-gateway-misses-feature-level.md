# OPS-513: an idle gateway restarted in place into an earlier release after the finalization

**Found by** a model tester of upgrades. The restart exited with 0, and the controllers then refused the gateway.

**Cause.** The feature level only accompanied updates, and a gateway without attachments got none.

**Fix.** A change of the level is sent to every connected gateway.

**Cost.** One message for each gateway.

**Test.** `FinalizationTest.AnIdleGatewayLearnsTheFeatureLevel`.
