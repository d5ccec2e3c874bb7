# OPS-69: `apply --wait` did not wait for standby gateways

**Found by.** A model tester's lead, reproduced in the fake cluster.

**Symptom.** The command returned while a standby had the former configuration, which it would use after a takeover.

**Cause.** A slice's health considers only the active gateway's version.

**Fix.** The command also waits until `AttachmentView.outdated_standbys` is empty. A first attempt listed disconnected
standbys too, unless they were suspected. With real processes, the command then still waited for a killed standby after
60 s, presumably because no switch reports a suspicion of it. A controller cannot tell a stopped standby from a cut-off
one until the active gateway reports that.

The command therefore says what is unknown: it names each disconnected standby that has not reported the version
(`AttachmentView.unconfirmed_standbys`), and does not wait for it. Since GW-40, an outdated standby does not take over.

**Cost.** The command waits up to 3.5 s for a standby that has just become silent.

**Test.** `CliTest.ApplyWaitsForAnOutdatedStandby`, `PartialViewTest.ConnectedStandby...`,
`test_apply_does_not_wait_for_a_stopped_standby`, `CliTest.ApplyNamesAStandbyThatHasNotConfirmed` and
`PartialViewTest.DisconnectedStandby...`.
