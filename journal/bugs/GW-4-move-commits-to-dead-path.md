# GW-4: a drain committed to a dead TCP connection, or to an interface that was down

**Found by** a model tester of gateways.

**Symptom.** The drain printed "safe to stop", and traffic stopped. A connection that had been cut for 8 s cost 970 to 1,429 packets,
and the interface every later one.

**Cause.** An open socket counted as a client, and an accepted netlink request as a working floating address.

**Fix.** The target needs an answer from the tenant's side that is newer than the move's first query: a TCP acknowledgement, or an ARP reply
from the next hop, which it solicits. A standby whose interface is down closes its port and reports the cause.

Counting unanswered keepalives, as the listener does, would have missed a cut of the last 3 s. Requiring the ARP reply
unconditionally would let one tenant's stopped endpoint block a drain, so the move continues if the source gets none in 3 s either.

**Cost.** A TCP stream's move waits up to 1 s for a keepalive, while its traffic flows.

**Remaining.** The proof covers one next hop, not the path beyond it or the other members of a multipath route.

**Tests.** `namespaces.tenant_path`, and `MovableAttachmentTest.AMoveWaitsForAProofOfTheTargetsPathThatIsNewerThanTheMove`.
