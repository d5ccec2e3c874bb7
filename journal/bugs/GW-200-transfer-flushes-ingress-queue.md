# GW-200: a split or merge put a flood in front of priority traffic

**How it showed.** Beside a flood of 1.8 times a slow reader's rate, a model tester's EF frames waited up to 19 s at a split and the following merge. In the simulator, four such changes took the delay to 39 s.

**Cause.** Each version of the shard map flushed the fair queues into their links, which are FIFO, and discarded their windows and proofs of a standing queue.
The target's link is held until the source has taken that backlog. The frames that arrive meanwhile are exempt from drops, and the next version flushed them too.

**Fix.** A queue lasts as long as its link. When buckets change their owner, their waiting frames move to the target's queue, so the route's marker follows only one window of data.
A new queue starts with the source's window. A moved frame must not be older than the target link's watermark, so all links of an attachment share the watermark of its oldest waiting frame.

| Version | Longest EF delay in virtual time, for 1, 3, 1, 2 and 1 shards |
|---|---|
| Before | 39 s |
| The queues remain, and only the rerouted frames are flushed | 9.1 s: the held link's exempt backlog still grew from one transfer to the next |
| The rerouted frames move (chosen) | 0.18 s |

**Cost.** While frames wait for one shard, the others delete expired entries later, by at most 10 s. A queue with an older frame is flushed as before.
Each turn of a sharded attachment finds its oldest waiting frame.

**Not a fault of the gateway.** The tester also saw 2.6 s of delay without any operation. Those frames were in the client's own socket, which no priority reaches.

**Test.** `TransferOverload.PriorityFramesPassAFloodDuringSplitsAndMerges` failed before. It also checks the order of each flow, and that a policer admits the conforming priority frames.
