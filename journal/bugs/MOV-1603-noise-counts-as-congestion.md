# MOV-1603: drifting delay, reordering and bursts of loss counted as congestion

**Symptom.** `varying-delay.yaml` lost about 375,000 packets on an empty link. In virtual time, a drift of 20 ms cut 300 Mbit/s to between 34 and 78.

| Cause | Fix |
|---|---|
| Every round above the least RTT plus 10 ms reduced the window. | `DelayNoiseEstimator` raises the target by the delay that no smaller window removes. |
| An abrupt increase counted as a queue until later decreases showed the noise. With only the other fixes, the scenario still lost up to 22,668 packets in 6 of 9 runs. | An increase that is too fast for a queue is noise from its first sample. |
| The reordering margin followed the RTT's variation. Samples are of the highest datagram, so they hardly show the jitter, and 48 to 70% of the bytes were sent again. | A round with needless repairs widens the margin by an eighth of the RTT. |
| The replay window remembered 128 to 256 ranges. With 20 ms of jitter it refused 8% of the authentic datagrams, which was real loss. | Each nonce below its floor enlarges it by an eighth, up to 4,096 ranges. |
| One lost send of 44 datagrams exceeded a round's limit of 3%. | Without a queue, a round's largest burst of 8 to 64 datagrams does not count. |

[noise-or-congestion.md](../noise-or-congestion.md) has the options, the figures and the costs.

**Open.** A fast gradual rise of the delay still throttles a sender without a committed rate.
The scenario itself is fixed: [six runs on idle cores](../noise-or-congestion.md#real-processes) lost nothing, with a p99 of 185 to 201 ms and a worst delay of 244 to 268 ms.

**Tests.** `NoisyPath.*`, `FullLink.KeepsAShortQueueInADeepBuffer` and `ReplayWindow.AdaptsToDeepReorderingAndAcceptsNoNonceTwice`.

`InteractiveControlTest.QueueReducesTheWindowAndAStalledReceiverDoesNot` modelled a queue by an RTT that did not depend on the window, which is the definition of noise. Its RTT now follows the window, and it expects a larger reduction.
It follows gradually, at each acknowledgement, because a jump between two of them is a step.
