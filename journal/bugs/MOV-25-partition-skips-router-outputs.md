# MOV-25: a router skipped committed packets after a partition

**Found by** `zinnia-simulator --routers --site-diversity --seed 155`, with the product of a5a48f8.

**Symptom.** Two packets were lost in a run whose only faults were site partitions.

**Cause.** A router's new primary needed input from a neighboring vswitch, from which it was cut off for 10 s. The timer of [MOV-4](MOV-4-dead-gateway-blocks-vswitch.md), meant for dead gateways, abandoned the holes.

**Fix.** That timer runs only while the input is at a gateway. A neighbor that waits for a gateway itself says so in its answers. One of 0.2.0 does not, and the router then waits.

**Cost.** A router's port waits for an unavailable neighboring vswitch until its queue is nearly full.

**Test.** `RouterBehindAVSwitch.LosesNoPacketOfAPartitionedVSwitch` fails without the fix.

**Remainder.** A router cannot tell a dead gateway from one that is cut off together with the former primary for 10 s, and still skips its packets.
`KnownBug.RouterSkipsThePacketsOfAGatewayThatIsCutOffWithItsPrimary` shows it.

A build without the timer lost nothing there, but brought back MOV-4: a dead gateway held back the packets of the other ports, and three tests failed.
While a link delivers in order, one of the two must happen. A fix has to skip the holes and append their packets again when the gateway returns. For that, the receiver must report
which bytes it skipped, the log must keep their recipes, and the gateway's later packets must wait for them. It was not built.
