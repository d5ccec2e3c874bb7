# MOV-1602: pacing discarded the time of a sender's stall

**Symptom.** In `stalled-gateway.yaml`, a gateway runs for 15 ms between pauses of 80 ms. It lost about 60,000 packets on an empty link.

**Cause.** Unused pacing time was credited up to four times the mean lateness of timers, which forgets a stall within a few of them. A thread therefore sent the pacing rate times its share of the CPU.

**Fix.** The credit includes the thread's longest recent stall, if that exceeds the target delay of 8 ms. A window that is half in use then grows, as on a saturated host.
With stalls of 5 to 50 ms and runs of 4 ms, 300 Mbit/s now arrive with a p99 of about 160 ms, where 102 to 198 Mbit/s did.

It also ended the remainder of [MOV-29](MOV-29-random-loss-throttles-a-slice.md): none of its 100 seeds loses a packet.

**Cost.** For some seconds after a stall, a sender can emit that much of its pacing rate at once, within its window. A short queue then overflows more.

**Tests.** `NoisyPath.StallingSenderKeepsItsRate` and `LossWithStallsOfTheSender.DropsNoPacket`, the former expected failure.
