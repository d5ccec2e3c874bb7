# ISO-26: a VNI went to another tenant in another site

**Symptom.** A gateway was paused with frames of a slice that was then deleted. Another slice got the VNI and remote at a gateway of another site. The remote endpoint
received the first slice's frames after the second's.

**Cause.** `find_common_scope` compared no claims across sites, although one remote endpoint can be reachable from several.

**Fix.** A VNI with its remote and a floating address have the scope `ClaimScope::kCluster`, for claims, pending releases and [reservations](../address-reservations.md).
A VXLAN claim's transaction requires that no gateway's record has changed. Slices that were stored with the same address in two sites keep it.

**Cost.** Sites with overlapping underlay addresses need distinct VNIs for new attachments. Concurrent VXLAN claims in different sites now commit one after another.

**Tests.** `ClaimsTest.ADisconnectedGatewayKeepsItsVniFromEverySite`, `AFloatingAddressBelongsToTheCluster` and `SlicesOfTwoSitesKeepAVniThatBothHaveStored`, at both feature levels.
