# Draining a backlog after an outage

## Problem

After a 247 s partition, the [audit](audit.md) saw steady delivery start 0.6 s late and then run at 39,000
packets/s. The question was how much of that is the link layer's.

## Measurement

The node test's fabric in virtual time: a 30 ms RTT on each of two links and to the backups, and a backlog
of 120,000 packets of 290 bytes from a partition of 240 s. "Shrunk" means that twelve outages of 100 ms came
first. Times are from the end of the partition to the last packet of the backlog.

| Random loss | Window | Before | Slow start after the outage |
|---|---|---|---|
| None | Initial | 617 ms | 223 ms |
| None | Shrunk | 1,065 ms | 553 ms |
| 0.1% | Initial | 1,278 ms | 558 ms |
| 0.1% | Shrunk | 1,791 ms | 1,376 ms |
| 1% | Initial | 2,009 ms | 1,826 ms |
| 1% | Shrunk | 2,384 ms | 2,278 ms |

The first packet arrived after 53 to 123 ms, depending on the phase of the probes, which back off to 100 ms.

## Decision

The segments lost in the outage counted as congestion. That ended slow start, so the window then grew by
64 KiB per round trip. After eight unanswered probes, a link or log now ignores those losses and resumes slow
start from its current window. It does not raise the window, so a path that really was congested gets no
larger burst. Under random loss the gain is small, because the first real loss ends slow start again.

A shorter probe interval would gain 50 ms on average, and multiply the traffic of every cut link. Not done.

## What was not the link layer

The 39,000 packets/s were the limit of the audit's client. With a faster client, real processes in network
namespaces at a 20 ms RTT drained 120,000 packets each way in 1.2 and 1.7 s, at a load average of about 45 on
32 cores. A trace of the second run showed the window at 5 MiB after 110 ms. From then on the senders waited for
the emulated path, whose delay grew several times, and for receivers that had megabytes unread. Pacing the
backlog might avoid the one burst of loss in that trace; it was not tried.
