# GW-533: `fq_codel` drops an egress backlog

**Found by** a model tester of the fabric's edge, on Debian's kernel under QEMU. Partly fixed by the second attempt.

**Symptom.** After four stalls of 0.8 s at 10 Mbit/s, four tenants had lost 436 to 787 of 9,270 frames, and no slice counted them.

**Cause.** Each attachment could queue 96 KiB, and refilled the queue as soon as its own datagrams had left, so the delay stayed above CoDel's target for over 100 ms.

**Change.** The [common window](ISO-508-bulk-tenants-starve-egress.md) drains in about 30 ms, and its attachments let the queue empty before the next round. One whose queue has stood for 30 ms also waits, although it has not filled its share.
The attachment that ended a round starts the next alone, because `fq_codel` resets an empty flow only when it dequeues another's packet. That reasoning was not confirmed by a measurement.

**Result.** The tester's case has not passed. All runs were on Linux 6.1.170 under emulation, on a shared machine, where even the control with `pfifo` often fell behind.

| Version | Load average | Drops of the qdisc |
|---|---|---|
| 0.3.0 | About 50 | 198, and it fell behind |
| Without the last rule | 24 | 8 of 9,274 frames |
| Final, but a late poll may double the window | 88 | 129 and 124 |
| Final | 90 to 100 | 15, 27 and 186, and it fell behind |

The remaining drops were not traced. At 10 Mbit/s one frame of each of four flows already takes CoDel's target of 5 ms, and a starved emulator also delays the shaper. The next step is a run on an idle machine.

## Second attempt

**Cause** (from the kernel's source as we recall it, not traced). Linux does not restart CoDel's interval when a flow's queue is empty. Only a timely packet of that flow does, or one with at most one packet behind it. Letting the queue empty between rounds therefore
protects nothing, and the rounds caused [ISO-723](ISO-723-slow-class-limits-other-tenants.md).

**Fix.** The setup thread reads the interface's qdiscs. Behind one that drops by delay, the window drains in 4 ms, and can shrink to two datagrams. Attachments then take turns instead of always having one datagram in the kernel,
and each starts with two datagrams, because its class may be slow. Other interfaces keep the window of 30 ms.

**Result.** QEMU's option `-icount` gives the guest a virtual clock, so the host's load no longer matters. One run each, on Linux 6.1.170:

| Case | Drops before | After |
|---|---|---|
| The tester's, with four tenants | 8 of 9,236 | 0 of 9,235 |
| The same load from 16 tenants | 349 of 9,232 | 8 of 9,232 |

Earlier builds dropped 217, 50 and 73 frames with 16 tenants. A model with the scheduler of `fq_codel` showed why: a new flow overtakes an old one, which passed for a slower class, and simultaneous single frames never waited, so never shrank the window.
On the real clock, at a load average of 100 and with the first build, the qdisc dropped 1 frame, and the gateway fell behind by 1,979 of 9,308, as the earlier versions did.

**Cost.** A thread that is late by milliseconds cannot fill an interface that is the bottleneck. In the model, 200 attachments with backlogs each got over 70% of their share of 1 Gbit/s. The throughput of a real network card was not measured.

**What remains.** The 8 drops were not traced, and the model does not show them. Traffic of other programs, or a shaper that stalls, can delay a datagram beyond the target. Only `machine_qdisc` counts such a drop.

**Test.** `CodelTest.BacklogsLoseNoFrameAndShareTheRate` and the other tests of `egress_window_test.cc` have a model of the qdisc. In its first version the former code dropped frames in three of ten cases, though not with the tester's numbers. The test kernel has no `fq_codel`, so no test shows the remaining drops.

**Why neither a fix nor a refusal is left.** CoDel drops at the dequeue, after the send has succeeded, and reports that to no socket. The gateway can bound only its own part of the queue, not the delay that other programs or a stalled shaper add.
Linux's default qdisc is `fq_codel` on most distributions, so a refusal would stop most gateways. The slower class has an expected failure in `egress_window_test.cc`.
