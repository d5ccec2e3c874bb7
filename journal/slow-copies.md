# A slow machine does not set the end

**Problem.** In the [consolidation at full size](full-size-of-0.3.1.md), all but two moves had ended at 29 s. Those two involved hosts that got 1.5 of their 4 cores, and took until 41.5 s.

| Option | Result |
|---|---|
| A second copy beside the slow one | Needs two pending sets for one vswitch. Not built. |
| Change the learner's source in place | The learner supports it, but no fault test covers it, and it does not help if the target is slow. Not built. |
| **Abort the copy, and plan again with another machine and the other backup** | Chosen. It uses the existing abort of an unarmed move, and covers both ends without knowing which is slow. |

A copy aborts if at most a quarter of the plan is left, it has run for 3 s, and its remainder would take twice as long as the committed moves nearest in size, plus a second for the new plan. Moves between sites
are compared only with those between the same two. A vswitch restarts once, so a copy that is slow everywhere still ends.

**Measured** only on the fake cluster (`SlowCopyTest`): a drain with one target that makes no progress ends within 5 s. The timeout that ended it before is 30 s. No run on separate machines has tried it.

**Limits.** A backup on the target's machine stays the preferred source. The new plan waits for the other running moves. Progress comes with the load reports, so nothing reacts in under 3 s.
