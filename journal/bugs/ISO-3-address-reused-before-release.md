# ISO-3: an address went to another tenant while a gateway still served it

**Found by** model testers of links and of gateways.

**Symptom.** With a gateway cut off from the controllers, one `apply` changed a slice's VNI and a second gave the former VNI to
another slice. Frames crossed in both directions. A disconnected standby did the same with a socket after a takeover.

**Cause.** A claim ended with the store's write, whatever the gateways knew.

**Fix.** The write that gives an address up adds a `PendingRelease` to the record of every permitted gateway
(`reconciler/attachments/claims.cc`). It excludes other slices until that process reports the new version or the deletion,
restarts, or is deleted. The distributor repeats the update or deletion on each connection while a release is pending, so the
confirmation survives restarts of the controllers. An `apply` waits for it, and is refused at its 3 s deadline with the holder's name.

**Rejected.**

- Taking the absence of a status as the release. A paused gateway has reported nothing, and still applies the creation later.
- A wait of 2 s from the release instead of from the request. A request just after a paused gateway resumed would race with the confirmation.
- A record kind of its own. The gateway's record already ends with its deletion, and earlier controllers keep unknown fields.

**Cost.** A dead gateway blocks the reuse of its addresses until it restarts or `zinnia delete switch` removes it. Each release
takes one more store write for each gateway. During a rolling upgrade, an earlier controller neither records nor respects releases.

A disconnected standby could still take over with its former port, until the fix of [GW-40](GW-40-outdated-standby-takes-over.md).

**Tests.** `ClaimsTest.ADeletedSliceKeepsItsVniUntilTheGatewayReconnects`, `ADisconnectedStandbyKeepsAFormerSocketUntilItRestarts`,
`AGatewayThatNeverReportedTheAttachmentMustStillConfirm` and `TheDeletionOfAGatewayEndsItsPendingReleases`. On the first run against
the unfixed code every case with a standby failed for a wrong reason: the fake switch asserted that a standby gets no keys. Without
that assertion the two cases that guard against needless refusals pass there, and the others fail.
