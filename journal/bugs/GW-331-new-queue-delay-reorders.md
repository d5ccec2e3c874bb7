# GW-331: a change of `queue_delay_ms` to 0 reordered frames

**How it showed.** Found by reading, beside GW-200. In the test below, a flow's new frames overtook the ones that waited.

**Cause.** With 0, frames enter the link directly, and the update left the fair queue in place. A queue also kept its former target until it had been idle for 10 s.

**Fix.** A change of the value flushes the queues into their links. **Cost.** Priority frames wait once behind that backlog.

**Test.** `IngressQueueTest.AChangeToATargetOfZeroKeepsTheOrderOfTheWaitingFrames` failed before.
