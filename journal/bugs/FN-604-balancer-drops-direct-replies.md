# FN-604: a load balancer drops replies of direct UDP flows that have no entry

**Found by** a model tester of [FN-540](FN-540-replies-reach-another-subscriber.md)'s fix, which caused it. 200 clients on ports from 30000 sent directly to a server. After an update
had made it a backend, none of its replies arrived until the clients sent again. Behind the slice's NAT, 17% were lost. With `limits.flows: 100`, half were.

**Cause.** `open_direct_flow` dropped every datagram without a flow from a backend to the ports 24576 to 32767, since it may answer a replaced port. A flow that
began before its server was a backend, or that a limit refused, has no entry either.

**Fix.** The balancer records each port that it replaces, by the key of the backend's replies, until an hour after the flow's end. Only those replies are dropped. A new flow from such a port
counts as a conflict. That also closes two remainders of FN-540: a hold outlives its backend, and the port's owner cannot receive the late reply through a flow of its own.
The former rule remains where holds may be missing: after a loss of state, beyond 65,536 holds, and below feature level 4, which lacks the table.

**Rejected on paper.** One mark for each backend, as first proposed: a single conflict would bring the bug back for all of that backend's clients, and the mark ends with the backend.

**Cost.** 24 bytes and an index entry for each replaced IPv4 port, and a write at most once a minute. A reply that is over an hour late passes, as one does at a NAT after 420 s.

**Test.** `DirectFlowTest.RepliesPass*` and `ConflictingPortTest.LateReplies*` fail without the fix.
