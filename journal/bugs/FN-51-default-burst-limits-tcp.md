# FN-51: the default burst kept TCP below a policer's rate

**Symptom.** One CUBIC connection got 55 to 76% of `bits_per_s`, with about four retransmission timeouts a second.

**Cause.** A policer drops the tail of a window, so the sender waits 200 ms for its timeout. The bucket held 100 ms, and discarded the tokens of the rest.

**Fix.** `burst_bytes` defaults to 250 ms at the rate. `burst_packets` keeps 100 ms, because a packet rate usually limits floods and not bandwidth. The connection then got 96% in one run.

**Cost.** A subscriber without an explicit `burst_bytes` can send 2.5 times as much at once.

**Test.** `PolicerTest.TheDefaultByteBurstKeepsTheTokensOfARetransmissionTimeout`.
