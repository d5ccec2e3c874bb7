# ISO-30: a gateway that left its site freed its sockets

**Symptom.** A gateway restarted with another `--site`. A new slice got its socket without a release, and the former tenant's client received 599 of that slice's frames.

**Cause.** An attachment with a `site` claims its address only at the site's current gateways.

**Fix.** The registration reserves those addresses at the gateway that leaves.

**Cost.** That of [ISO-29](ISO-29-gateway-replaced-from-another-machine.md).

**Test.** `ReservationsTest.AGatewayThatLeavesItsSiteKeepsItsSocketsReserved`.
