# GW-40: a disconnected standby took over with an outdated specification

**Found by** a model engineer, in the source.

**Symptom.** A standby that no controller reached took over with its former port or `peers` list, and so could serve a client that an `apply` had excluded.

**Cause.** A takeover needs no controller, and nothing else compared specifications.

**Fix.** The controller sends a digest of the specification with its version. Every gateway message carries the latest pair that its sender knows, so the standby
hears of a change if the primary or any gateway has. It then refuses takeovers and moves. Comparing versions alone was rejected, because each change of the members raises them too.

At first a standby heard of the change only from the primary. A model tester of takeovers showed that under a primary of 0.2.0 the excluded client received 1,390 packets.
After a change, the active gateway now also sends the pair to its standbys every second, until it restarts. `TheActiveGatewayReportsAChangeOfTheSpecificationToItsStandbys` fails without that.

**Cost.** Such a standby leaves the attachment down until it reaches a controller. A standby of 0.2.0 does not check, and a controller of 0.2.0 sends no digest.
A change that has reached none of these switches cannot be noticed.

**Test.** `GatewayFaultTest.AStandbyThatMissedAChangeOfTheSpecificationDoesNotTakeOver`.
