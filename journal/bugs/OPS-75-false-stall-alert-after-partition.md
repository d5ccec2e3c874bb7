# OPS-75: a cut-off controller raised a false ZinniaAttachmentStalled

**State.** Fixed. A regression from OPS-71 with OPS-72.

**Found by.** A model tester of the control plane.

**Symptom.** A controller, a primary and a gateway were cut off together. The critical alert fired for two slices that
forwarded through another gateway, and for a deleted one.

**Cause.** The rule took the maximum over that controller too, whose outdated placements had stalled links.

**Fix.** A stall that only an outdated controller reports counts if those with a quorum know the attachment and report it
as not ready. Ignoring that controller was rejected without a run: it suppresses `ZinniaAttachmentDown`, so an
attachment that stays on the cut-off gateway would have no alert.

**Cost.** A new alerts.yml. In two runs of the tester's script, only the attachment that stayed and stalled had an alert.
The script still fails, as on 7ed4113, because an idle attachment on that gateway has none: see the cost of OPS-72.

**Test.** The case "a stall in a minority partition" of alert_tests.yml fails without the fix.
