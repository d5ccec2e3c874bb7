# The store client

## Problem

A failover waits for store transactions, so their latency is part of the outage.

## Latency of one transaction

`EtcdStoreTest.ReportsTransactionLatency`: three members on loopback, 300 sequential writes of 500
bytes per member. Three alternating runs of each variant, on a 32-core machine with a load average
of 25 to 56, so only the medians mean much.

| Variant | Median through the leader (ms) | Through a follower (ms) |
|---|---|---|
| Keep-alive connections (chosen) | 3.3, 3.5, 3.3 | 3.6, 3.7, 3.4 |
| A new connection per request | 4.1, 3.6, 3.8 | 4.1, 3.8, 4.5 |
| Keep-alive, data directory in memory | 2.2, 1.7, 1.9 | 2.2, 2.0, 1.7 |

A bare 600-byte write with `fdatasync` took 1.5 ms (median) just afterwards. That is the floor, and
it matches the difference between disk and memory. The remaining 2 ms were not broken down further;
they include etcd's gateway, gRPC and Raft goroutines waiting for busy cores. An earlier run at a
load average of 25 gave 2.5 ms and 2.7 ms. The 99th percentile was 4 to 16 ms.

A follower costs only 0.1 to 0.3 ms more than the leader, so each replica uses its own member. The
watch of another member delivers the write 0.1 to 0.6 ms after the commit callback.

## When the leader dies

A follower forwards a proposal to the dead leader, and etcd does not send it again. Time until a
retry commits after the leader is paused, nine runs each:

| Variant | Median | Range |
|---|---|---|
| Retry after the 1.5 s timeout | 1,515 ms | 1,513 to 1,522 ms |
| Poll the term every 100 ms while a transaction is pending, and retry on a new leader (chosen) | 633 ms | 521 to 927 ms |

The election timeout is 500 to 1,000 ms, so the second is at the floor for these timers.

## Mistakes

- The first watch set Beast's parser to eager mode. It then parses a complete chunk and waits for
  the next one before it returns, so changes were held back. Tests on an external cluster still
  passed, because the stall detector reconnected and reloaded; five others timed out.
- The first watch resumed at the next revision. If exactly that revision has been compacted, etcd
  3.4.23 accepts the watch and omits the revision's deletions (3 of 3 runs of
  `SeesADeletionAtTheCompactedRevision`). It now resumes one revision early, so etcd reports the
  compaction.
- etcd serves a transaction without operations from the local member, even without a quorum. A
  transaction without writes now carries a read.
