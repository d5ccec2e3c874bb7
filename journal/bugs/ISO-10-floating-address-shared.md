# ISO-10: `apply` gave one floating address to two slices

**Found by** a model tester who tried suspected bugs.

**Symptom.** A second slice named the address on other gateways of the segment. The first lost every later packet, and with the
same VNI they reached the second one's client.

**Cause.** Claims were compared per gateway.

**Fix.** A floating address belongs to the site. So does a VNI with its remote address, because two slices that send one VNI to one
endpoint meet in its network, whichever gateways they use. A new claim's transaction requires that no gateway record of the site has
changed, so two controllers cannot grant the same one.

**Cost.** Changes of attachments in one site commit one after another. Sites may have overlapping private networks, so addresses are
not compared across sites.

**Test.** `ClaimsTest.AFloatingAddressBelongsToTheSite`.
