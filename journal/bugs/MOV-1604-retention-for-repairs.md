# MOV-1604: random loss on a long path overflowed the ingress queue

**Symptom.** `scenarios/lossy-long-path.yaml`, at 90% of the contracted rate with 1% of loss over 150 ms, lost up to 3,232 packets in one of three runs.

**Cause.** A lost datagram holds back all later packets for a round trip per lost transmission. Those packets counted against the 0.5 s of retention, which three transmissions exceed.

**Fix.** The bytes that have waited behind a gap do not count until they are committed, up to four minimum round trips at the contracted rate. The receiver's window, which discards what lies beyond it, grew by the same for the longest usable path.
The smoothed round trip was not used: a queue raises it, and would then be allowed to grow.

Repairs on a long path without a queue are also sent twice, which shortens the worst delay.

**First attempt.** Adding the four round trips unconditionally also lengthened the queue of every overload behind a long path, from 16.8 to 26.2 MB with a move's reserve. Four tests of the reserve failed.
Two still did when every gap counted, because an overloaded link loses datagrams too. A gap now counts only while the link has no backlog.

**Cost.** A lossy link may retain that much more: 1.1 s instead of 0.5 s at 150 ms.

**Test.** `LossyLongPath.LosesNothingWithinTheContractedRate`. With 1% and 2% of loss the simulator lost nothing in 10 s without the fix, so it uses 2.5%, which lost 1,644 packets.
At 250 ms and 1%, the first attempt cut the losses from 22,164 to 3,091. Those were the same at every loss ratio, so they belong to the slow start of the path (MOV-1600).

**On real processes.** In one run of the scenario on a busy machine, nothing was lost. The worst delay was 656 ms, against a target of 650, and the p99 495 ms. A third copy of each repair would presumably meet it.
Three runs of commit 47d15c1b on 8 idle cores each lost nothing, with worst delays of 646, 493 and 658 ms, so one missed the target.
