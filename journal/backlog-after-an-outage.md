# Draining a backlog after an outage

## Problem

After a 247 s partition, the [audit](audit.md) saw steady delivery start 0.6 s late and then run at 39,000
packets/s. The question was how much of that is the link layer's.

## Measurement

The node test's fabric in virtual time: a 30 ms RTT on each of two links and to the backups, and a backlog
of 120,000 packets of 290 bytes from a partition of 240 s. "Shrunk" means that twelve outages of 100 ms came
first. Times are from the end of the partition to the last packet of the backlog.

| Random loss | Window | Before | Unlimited slow start | Slow start up to 2 MiB (chosen) |
|---|---|---|---|---|
| None | Initial | 617 ms | 223 ms | 527 ms |
| None | Shrunk | 1,065 ms | 553 ms | 643 ms |
| 0.1% | Initial | 1,278 ms | 558 ms | 1,002 ms |
| 0.1% | Shrunk | 1,791 ms | 1,376 ms | 1,373 ms |
| 1% | Initial | 2,009 ms | 1,826 ms | 1,739 ms |
| 1% | Shrunk | 2,384 ms | 2,278 ms | 2,249 ms |

The first packet arrived after 53 to 123 ms, depending on the phase of the probes, which back off to 100 ms.

## Decision

The segments lost in the outage counted as congestion, and light traffic never grows a window that earlier
faults have shrunk. After eight unanswered probes, a link or log now ignores those losses and resumes slow
start, up to the initial window.

The first version had no such limit, and looked best in the table, whose path has no bottleneck. With real
processes behind 800 Mbit/s and a queue of 10,000 datagrams, it overflowed the queue and gained nothing:

| | Last packet of the backlog | Datagrams dropped |
|---|---|---|
| Before, one run | 1.69 s | 0 |
| Unlimited slow start, one run | 1.68 s | 12,011 |
| Up to 2 MiB, two runs | 1.75, 1.75 s | 0 in the run that recorded it |

Those runs start with unshrunk windows, so on real processes no gain has been shown.

A shorter probe interval would gain 50 ms on average, and multiply the traffic of every cut link. Not done.

## What was not the link layer

The 39,000 packets/s were the limit of the audit's client. With a faster client and unlimited slow start, real processes in network
namespaces at a 20 ms RTT drained 120,000 packets each way in 1.2 and 1.7 s, at a load average of about 45 on
32 cores. A trace of the second run showed the window at 5 MiB after 110 ms. From then on the senders waited for
the emulated path, whose delay grew several times, and for receivers that had megabytes unread. Pacing the
backlog, or leaving slow start on a rising RTT, was not tried.

Letting the primary's input wait for twice the smoothed commit RTT, in place of twice the least RTT, was tried
against the slow drain on loaded hosts. With three busy loops on each backup's CPU at 600,000 packets/s, the
one-way p99 was 15.5, 13.1 and 12.6 ms without it and 18.4, 12.3 and 13.4 ms with it. It was dropped.
