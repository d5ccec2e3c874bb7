# A large tenant among many small ones

## Problem

`peak-crash` had outages of up to 886 ms, although no timer of the protocol explains more than 46 ([bounded-polls.md](bounded-polls.md)).
Reverting the bounded polls gave 112, 77 and 83 ms against 58, 219 and 587, which decided nothing.

The report's figures for each tenant showed more. In two of three runs below, only the largest tenant, with 186,000 packets/s, had an outlier, and 115 of the 120 waited at most 50 ms.
It came with the third crash, and in one run lasted for seconds after the repair. That is a rate limit, not a slow failover.

A visit to a small slice costs a few microseconds however few packets it has, so such visits fill a thread and stretch its round to milliseconds. A large slice gets a fixed amount per round:

| Limit | Value | The round or feedback time at which it binds that tenant, computed |
|---|---|---|
| The scheduler's quantum | 0.26 ms | 2.8 ms, or half that with both of its vswitches on one switch |
| A link's unread bytes at its receiver | 256 KiB | 7.6 ms |
| The lateness of a commit that stops input | 2 ms | Any stall of both backups |

## Attempts

`peak-crash` with three crashes on 32 otherwise idle cores, in three alternating rounds. The host delayed the virtual CPUs most in the first round. All figures are in ms, and no packet was lost.

| Variant | Longest outage | Median outage | Worst delay of the largest tenant | Of the median tenant |
|---|---|---|---|---|
| Before | 145, 85, 200 | 140, 36, 49 | 149, 89, 204 | 72, 26, 28 |
| Four times the quantum, the backlog and a stream's least window | 101, 54, 72 | 95, 38, 70 | 105, 58, 77 | 39, 32, 27 |
| Also four times the lateness | 45, 114, 52 | 35, 50, 37 | 42, 118, 56 | 26, 31, 32 |

Protection returned after at most 2.0 to 2.4 s before, 5.2 to 8.2 s with the second variant, and 1.5 to 4.0 s with the third.

Three of the four changes fail a fault test:

| Change | Failure |
|---|---|
| The least window | `CopyGetsASmallShareBesideALongBacklog`: a copy gets under half its share, which may also explain the slow repairs. |
| The backlog, also when only doubled | `LossWithHostStalls` loses 262 packets in one seed. |
| The lateness | `PacketsThatUseOneLinkOfARingAreNotSentToBackups` loses 313 packets. This was not traced. |

Only the quantum was raised at first, and without being timed by itself. [larger-backlogs.patch](alternatives/larger-backlogs.patch) has the last two changes.
A failover also ignores load, so each crash can concentrate more primaries on one switch. That was not changed.

## The quantum alone

That was a mistake. Two builds of ad2da45d that differ only in the quantum ran the whole `peak-crash` alternately, on 32 idle cores. No packet was lost.

| Quantum | Longest outage, ms | Median outage | Worst delay of the largest tenant | Steady p99 | Protected again, s |
|---|---|---|---|---|---|
| 1,048,576 | 336, 86, 231 | 45, 40, 46 | 71, 90, 59 | 11.5, 8.0, 8.0 | 4.0, 4.0, 2.7 |
| 262,144 | 207, 44, 97 | 60, 37, 32 | 211, 37, 101 | 8.9, 7.7, 7.5 | 4.6, 7.9, 2.2 |

The larger quantum caps the largest tenant's delay, but in two of three runs a tenant outside the four largest waited over 230 ms, and the longest outage and the steady p99 are worse in each round.
We returned to the smaller one. Three runs with this spread do not prove that it is better, only that the larger one has no gain to show.

## The cost per batch

One profile of `site-capacity` at 1M packets/s, on a busy Xeon, had all six threads saturated and a p99 of 24 ms. The gateways spent 44% of their time in `recvfrom`, presumably because each write of a client
is a socket buffer of its own. The hosts spent 10% in system calls, 10% prefetching, 8% in the cipher and 5% copying, and no other function had 2%.
No shared commit can help those gateways; a shared ring or a client that batches could. None of the redesigns for the hosts has been built.
