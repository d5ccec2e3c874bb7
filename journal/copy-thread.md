# What a drain costs tenants, and the copy thread

**Problem.** After [moves were admitted by bytes](move-admission.md), `peak-drain` took 0.9 to 1.1 s, but its worst delay rose from 21-24 ms to 39-48, and three runs had 0, 38 and 20 elections.
The guess was that many concurrent copies saturate the packet threads. **It was wrong for the elections, and a small part of the delay.**

## Trace

A temporary trace summed each packet thread's stages, socket delay and run-queue wait per 50 ms, and logged each suspicion and term. `perf record --switch-events` showed who ran while it waited.
All runs are of 9a067afe on an idle virtual machine of 32 cores, one per row. The second figure is from a second machine. Times are in ms.

| Scheduling of the other threads | Worst delay | `move_max_median` | Longest batch | Elections |
|---|---|---|---|---|
| Default | 53; 66 | 30; 37 | 16 | 0; 4 |
| The switches' control threads `SCHED_IDLE` | 52 | 25 | 18 | 5 |
| Controllers and etcd `SCHED_IDLE` | 24 | 20 | 5 | 22 |
| Both | 25; 35 | 19; 24 | 6 | 4; 16 |
| Both at nice 19 and `SCHED_BATCH` | 39, outside a drain | 20 | 7 | 10 |
| Both `SCHED_IDLE`, and copies yield to queued turns | 27 | 15 | 6 | 22 |

The controls, windows without a move, had 7 to 28 ms. The longest batches are those of switches during the drains.

1. **Preemption is the largest part.** While copies run, the controllers take 2.6 cores, etcd 2.1 and the switches' control threads 2.2, of which 1.3 zero new pages. The kernel wakes them on
   the packet threads' CPUs. Batches of 13 to 18 ms had under 2 ms of CPU time.
2. **Copies are about a tenth of a saturated target's time**, and all packet threads spent 0.8 cores on them. Updates from the controllers took 10 to 20%, in batches of up to 8 ms: each of three controllers sends each
   update, and a batch ran 16 of them. Reading the tunnel took 25%, and up to 58% in a repair.
3. **No traced election fell into a drain.** Each of the four groups followed one stall, of 11 to 16 ms in the three that were listed, in the first 6 s of traffic, and the failbacks doubled their count. That is when a busy switch collapses its heap into huge pages, one
   per second. The hypervisor backs a fresh huge page on its first write, and the collapse does that write while the packet thread cannot use its heap.

| 100 calls of `MADV_COLLAPSE` in a test program, ms | Median | 90% | Longest |
|---|---|---|---|
| Onto fresh memory | 5.8 | 6.9 | 9.5 |
| After another huge page was written and freed | 1.1 | 2.6 | 7.6 |

The stalls were not matched with single calls, so that they are the collapses is inferred from their times and lengths.

**Writing and freeing a huge page first did not cure it.** In `peak-drain` the calls then took 3.7 ms in the median and up to 15, 16 and 42 ms, which includes their waits for a CPU. The run with 42 ms had 60 elections, and the other two none.
Without the collapse the stalls should end, at the price of [up to 6% of the packets per core](slice-visits.md). That was not tried.

## Why the earlier thread did not pay

[alternatives/copy-thread.patch](alternatives/copy-thread.patch) moved the *scan*, which is at most 20 of a copied entry's 130 ns and runs on a backup. It left the target's work in place, added a spin lock to every write of the log,
and polled at normal priority, so it competed with the packet threads.

## Options

| Option | Result |
|---|---|
| A thread with its own socket, keys and congestion control | Not built. It needs a second port through firewalls, proxies and detours, and a second implementation of copies across a WAN. Compression removes most of the tunnel's work instead. |
| Scanning on the source's thread, under a lock or with torn reads | See above. |
| Only the index on the thread | Leaves validation, the entries and the page faults on the packet thread. |
| **The learner's tables are a second `StateStore`, which one thread at a time owns** | Chosen. The packet thread queues chunks and change sets in their order. The replica's store takes the tables after the last chunk. No lock guards a table, and the code that applies changes is the same. |
| The thread at normal priority | Not measured. The trace shows what such threads do to packets. |
| **`SCHED_IDLE`** | Chosen. Its price is that a job can stall for seconds on a full machine. Repairs and contended switches therefore run the same jobs on the packet thread, and a thread that finds itself starved returns its jobs. |
| The thread lives as long as the process | Built first. A killed process ends only when its last thread has run, so it now ends after 200 ms without a job. |
| The log continues until the tables are handed over | Built first. Each job then found the changes that had arrived during the one before, and a fast log kept the copy from finishing. The log now waits for the last jobs. |
| Pages with their occupancy bits | Not built. Compression saves more bytes: it also removes most of the slot numbers. |

The simulator runs jobs as events, with delays up to 3 ms, and makes the worker unavailable for a quarter of the time. Every copy there takes both paths.

## Cost of an entry

`function_benchmark --benchmark_filter=measure_chunks`: 2M firewall entries, medians on a loaded Zen 5 machine, without the tunnel and page faults. Its flows differ in one word, which is the best case for compression.

| ns per entry | Source | Target's packet thread | Copy thread | Bytes |
|---|---|---|---|---|
| Before | 4.6 | 30 to 40 | | 36 |
| On the thread, level 4 | 4.6 | 0.5 | 30 to 40 | 36 |
| Compressed | 7.6 | 0.2 | 36.5 | 6.4 |
| And a presized index | 7.7 | 0.2 | 33 | 6.4 |

**Presizing gains about 3 ns**, which is within this machine's noise. The splits that it saves were sequential, and the insertions now miss the cache from the first one on.

## Other changes

- A batch runs the controllers' updates for 100 µs instead of eight messages, and the control thread frees them.
- The control thread drops an update that repeats another controller's.
- While turns are queued, a poll runs a background task only one time in four.
- The packet thread's task queue has no lock, which the copy thread could hold while it is preempted.

## Result

db6b816a with the changes above, on an idle virtual machine of 32 cores. It also has a cheaper packet path, which halved the median delay, and **no change was timed by itself**. Times are in ms.

| | 9a067afe | After | Target |
|---|---|---|---|
| `peak-drain`: worst delay | 53, 66 | 26, 19, 23 | 10 |
| `move_max_median` (control) | 30 (8), 37 (9) | 22 (10), 15 (5), 12 (7) | control + 1 |
| Elections | 0, 4 | 60, 0, 0 | 0 |
| Safe to stop after, s | 1.04, 0.90 | 1.01, 0.83, 0.83 | 0.9 |
| `peak-crash`: longest outage | 30 | 29 | 40 |
| `site-headroom`: worst delay in the drain; outage | | 30; 76 | 25; 60 |

- **The thread is often starved even there.** At least 7 times per run of `peak-drain`, a switch's thread had waited 50 to 120 ms too long, and left the rest of its copies to the packet thread. The machine has about 8 free
  cores, so the kernel apparently leaves the thread behind the packet thread that woke it. Keeping it off that CPU is the next thing to try.
- In `site-headroom` the failover costs 50 ms. The 76 ms come 3 s later, during repairs that took 4.2 s on three hosts with 8 CPUs for all switches.
- At a load average of 100, `many-slices` aborted small copies that had made no progress for 3 s, and a job of a starved thread was the guess. Since then a copy's first 16,384 entries stay on the packet thread,
  as do all while its timers run 2 ms late or a job is 50 ms old. The table precedes that change. **The guess was wrong:** without any job, a run at a load average of 66 still aborted 26 copies,
  and its drain took 45 s (MOV-1792). With 700 slices, two simultaneous runs took 2.5 s with the yielding of background tasks and 2.3 s without, and aborted none.
- In one run each on a shared machine, `distant-evacuation` was safe to stop after 3.9 s at a load average of 96, and `many-slices` after 6.3 s (target 3) at one of 17, with no copy aborted as slow.

## In other events

| Event | What happens | Test |
|---|---|---|
| An update adds or drops tables | The operations are queued between the change sets. | `TableBuilderTest.FollowsTablesThatAreAddedAndDroppedDuringTheCopy` |
| An abort, or a shutdown, during a job | The job owns the tables, which are freed after it. | `RemovalDuringAJobFreesAllPages`, `CopyThreadTest.ShutdownDuringAJobFreesItsPages` |
| A failover | A learner is no candidate before it is complete. Repairs do not use the thread. | The simulator; `RepairDoesNotWaitForAnIdleCpu` |
| A split | Bucket transfers do not use snapshots. | |
| An upgrade | The vswitch's logged level selects the chunk's format, and a learner reads both. | `Level4HasPlainSectionsAndLevel5IsSmaller` |
