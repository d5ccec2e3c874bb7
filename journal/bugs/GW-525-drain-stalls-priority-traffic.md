# GW-525: after a drain under overload, priority traffic waits (open)

**Found by** a model tester of gateway groups.

**Symptom.** A tenant sends bulk UDP at 1.5 times the capacity of three gateways. After the drain of one, its priority traffic waits for up to 37 s. Two further runs had 14 and 28 s.

**Cause.** A lane that gives up a source port moves its whole ingress queue into the link, where priority frames cannot pass it, and the drain exempts that queue from drops.
Patched builds, with two runs each, waited up to 3.4 s without that flush, 5.2 s without the exemption, and 1.6 s without both. An overloaded machine also cost packets in all of those runs, so they are only a lead.

**Proposed fix.** Flush only the frames of the ports that are given up. Leaving the flush out would reorder flows, and the queue does not know a frame's outer port.
Postponing the flush of idle ports until another lane claims one helps only with resilient hashing.

**Test.** None. A simulated tenant with sparse flows beside the bulk traffic lost a packet, but showed no such delay.
