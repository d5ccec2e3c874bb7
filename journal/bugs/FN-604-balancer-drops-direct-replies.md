# FN-604: a load balancer drops replies of direct UDP flows that have no entry (open)

**Found by** a model tester of [FN-540](FN-540-replies-reach-another-subscriber.md)'s fix, which causes it. 200 clients on ports from 30000 sent directly to a server. After an update
had made it a backend, none of its replies arrived until the clients sent again. Behind the slice's NAT, 17% were lost. With `limits.flows: 100`, half were.

**Cause.** `open_direct_flow` drops every datagram without a flow from a backend to the ports 24576 to 32767, since it may answer a replaced port. A flow that
began before its server was a backend, or that a limit refused, has no entry either.

**Why the fix stays.** These drops are counted as `no_state`, whereas FN-540 gave replies to another subscriber without any fault.

**Proposed fix.** Drop only for a backend for which a port has been replaced, or after a loss of state. That needs a replicated mark for each backend.

**Test.** `DirectFlowTest.KnownBugANewBackendsRepliesToItsDirectClientsAreDropped` is the expected failure.
