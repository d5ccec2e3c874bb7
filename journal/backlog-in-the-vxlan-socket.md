# The backlog in a VXLAN socket

## Problem

Beside eight CUBIC connections that saturate the ingress gateway's core, a ping took 43 ms, and the target is 5. `/proc/net/udp` showed a median of 7 to 22 MB in the attachment's socket.
The gateway forwarded each batch before it read the next, so the [ingress queue](ingress-queues.md) saw little of the backlog. The socket is FIFO, and signals nothing until it is full.

## Options

| Option | Result |
|---|---|
| A gateway that is faster than the senders | Out of reach with one datagram for each read. In a profile on a busy machine, `recvmmsg` and the softirq took over half of the core, encryption 6%, copies 5% and allocation 6%. |
| A small socket buffer | Not built. The buffer is what carries a tenant through a pause or a restart in place. |
| CoDel on the kernel's timestamps | Not built. It costs a control message for each datagram, and a ping would still wait in the socket. |
| Releases yield to reads ([built, not applied](alternatives/vxlan-socket-backlog.patch)) | While the socket holds 256 KiB, the queue keeps an eighth of what each turn reads. The backlog thus moves to the fair queue, whose rules apply unchanged. |

The socket's bytes count toward the backlog from which the queue decides on drops. Without that, a pause's backlog looks like a new standing queue as it moves:
`TheBacklogOfAPauseInThePortIsNotDropped` then loses 142 frames.

A first model in the test failed with 184 ms. It read at a fixed rate and polled between reads, so yielding gained nothing. A real gateway with unread input reads before each poll.

## Why it is not applied

On a busy machine, the patch with a threshold of 512 KiB lowered the median ping from 31 to 33 ms to 4.5 to 4.9 ms, in three runs each. A model reviewer then showed that one pause of the gateway causes drops below its capacity, which the manual rules out.

| Load | Pause | Kernel memory for a frame of 1,250 bytes | Lost frames in virtual time |
|---|---|---|---|
| 96% | 100 ms | 1,300 bytes | 15,234 |
| 98% | 30 ms | 1,300 bytes | 3,460 |
| 99% | 30 ms | 2,304 bytes | 4,620 |

Without the patch, each case loses nothing. Keeping an eighth of each read lowers the output to about 91% of the capacity, so a pause's backlog grows and counts as standing.
I had assumed that moving the backlog leaves its size unchanged, and my test used a load of 90%. The reviewer found two more weaknesses by reading:
a shard's queue releases nothing in a turn that read no frame for it, and UDP frees its memory in batches, so the socket's size can rise while it drains.

A further attempt should let releases yield only after the queue has proved to be standing.

## The second attempt, also not applied

[That patch](alternatives/vxlan-port-congestion.patch) takes the socket's wait from the kernel's timestamp of the last datagram (`SIOCGSTAMPNS`, without a control message). Releases yield only after that wait has exceeded its minimum by the
target for 100 ms, and not while the socket overflows. In virtual time, the three pauses above and one at 90% load lose nothing, and a sparse flow beside eight bulk flows waits 7 to 8 ms.

On real processes it has shown no gain. Three runs on a busy machine had median pings of 17, 36 and 14 ms, against 12 and 17 without it. In the traced one, the socket's wait was 4 to 16 ms and the verdict never came, probably because
stalls of over 5 ms kept restarting it. The patch now adds a stall to the minimum instead, which was neither compiled nor run. It needs an idle machine next. **The ping's target of 5 ms is still missed.**
