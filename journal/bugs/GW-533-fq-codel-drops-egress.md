# GW-533: `fq_codel` drops an egress backlog

**Found by** a model tester of the fabric's edge, on Debian's kernel under QEMU. Changed, and still open.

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

**Test.** `test_backlogs_leave_a_queue_that_codel_tolerates` in `namespaces.egress_window` checks the queue's length. The test kernel has no `fq_codel`, so no test shows the remaining drops.
