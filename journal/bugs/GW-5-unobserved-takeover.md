# GW-5: after an unobserved takeover, the active gateway was "safe to stop" or stayed active for good

**Found by** model testers of client histories and of gateways.

**Symptom.** A standby without a controller connection took over. `drain` then printed `safe to stop`. If `apply` removed that gateway
instead, it kept serving, the API named another, and moves hung.

**Cause.** A drain read only the stored members. `record_active_gateway` read only the reports of members and permitted gateways.

**Fix.** A connected gateway blocks a drain while it reports any attachment. A disconnected one blocks it unless, for each attachment
that it may hold, the vswitch's committed primary reports a link to the recorded gateway in the recorded epoch. The primary offers a
takeover only to present members, so the answer stays true. While the recorded gateway reports no view, the controller reads every
gateway's report, and restarts the link on a permitted gateway if the active one is no longer permitted.

**Cost.** A dead standby is not safe to stop, and cannot be deleted, while one of its vswitches has no primary. The restart of the
link drops the packets on it, as any change that excludes the active gateway does.

**Tests.** `ClaimsTest.AGatewayThatTookOverUnobservedIsNotSafeToStop`, `ARemovedGatewayThatTookOverUnobservedIsDeposed` and
`MovableAttachmentTest.AStandbyThatHasNotHeardOfItsRemovalDoesNotTakeOver`.
