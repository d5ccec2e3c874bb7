# Fewer bytes in the log

## Problem

Each logged byte is copied three times, encrypted twice and sent twice. A 64-byte packet leaves a primary as 68 bytes. Its translation added 16 bytes of
log for each backup, and a new UDP flow 76, so the log was a third of the bytes sent in `throughput` and over 40% in `flow-setup`.
[one-busy-vswitch.md](one-busy-vswitch.md) has the machine, the method and the other changes.

## Translations

| Option | Bytes per packet | Result |
|---|---|---|
| [Changed 16-bit words](output-encodings.md) of each 64-byte block | 16 | Finding them took 3.4% of a saturated primary. It remains for every other edit. |
| **The arguments of `rewrite_endpoint`, reported by the function** | 6 | Chosen. The successor derives both checksums. Writing them takes 0.9%. |
| The same, recognized by comparing frames | 6 | Not built. It trusts no function, but repeats each rewrite and reads every payload. |
| Nothing: the successor reads the session table | 0 | Not built. A session may be deleted while its packets are retained, so deletions would have to wait for every link. |

A function that reports its edits and omits one would corrupt packets in a failover, and only then. Reporting is therefore off unless a function turns it on. A second edit of
one frame, and the NAT's whole slow path, fall back to the comparison. The `packets` fuzzer rebuilds every batch from its recipe, and fails when the load balancer's report for ICMP errors is removed.

In single runs, saturated `throughput` rose from 4.65M to 5.05M packets/s. That includes forwarding an intact batch without a list of its outputs. The load balancer's gain was not timed.

The copy of each batch stays, because a function's fault is undone from it. Omitting it would save 1.3%.

## Table entries

| Option | Bytes for a flow's insertion, update and deletion | Result |
|---|---|---|
| Slot and entry | 76 | |
| Updates without their key | 60 | Not built. A learner may get an update before its snapshot has the key. |
| No deletions: each replica expires entries itself | 72 | Not built. It saves little, and replicas would no longer have equal slots at equal log positions. |
| **The 16-bit words that differ from the previous write** | 8.2 | Chosen. It needs no state on either side, so learners and undo are unchanged. |

The last figure is from `function_benchmark --benchmark_filter=flow_setup`, whose flows differ in one word of their address. **That is the best case.** By calculation,
a random port and remote address add 12 bytes to it, and TCP's sequence numbers 8 to each write. Unrelated entries grow by 1/16.

Compression takes 1.3 to 1.5% of a saturated primary in `flow-setup`, or about 7 ns per flow. Decompression takes 2.6% of a backup's core at 2M flows/s.
The gain was timed only together with expiry by group.
