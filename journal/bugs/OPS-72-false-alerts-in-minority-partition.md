# OPS-72: a slice that forwarded in a minority partition raised critical alerts

**State.** Fixed. A regression from OPS-61.

**Found by.** A model tester of operations.

**Symptom.** Two controllers were cut off from the third and from the switches. 85 of 85 packets arrived, but
`ZinniaVSwitchUnavailable` and two `ZinniaAttachmentDown` fired.

**Cause.** The rules ignored every controller without a quorum, even the only one with reports.

**Fix.** The rules on health ignore it only if each of its switches also reports to a controller with a quorum. Those
still decide which endpoints exist. Trusting its `protected` alone would miss a degraded slice that forwards, and
trusting its `degraded` would bring OPS-61 back.

**Cost.** From the rules: while a controller alone reaches a switch, its outdated placements can suppress an alert, as
in 7ed4113.

**Test.** alert_tests.yml.
