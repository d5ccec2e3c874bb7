# Every switch connects to every controller replica

## Problem

A decision about one vswitch needs reports from its replicas and from its neighbors: five to ten
switches. Any replica must be able to finish it, and a failover has about 20 ms for both of its
decisions, because detection takes 30 ms of a 50 ms target.

## Options

Only the last was built. The others were rejected on paper, without measurement.

| Option | Why not |
|---|---|
| One connection per switch, reports through the store | Each report becomes a quorum write, and suspicions and seal answers are on the failover path. |
| One connection per switch, reports forwarded between replicas | A second protocol with its own failure cases. A lost replica also means reconnections just when a machine has failed. |
| Every switch connects to every replica | Three times the reports and updates, and every replica evaluates every record. |

With the whole observed state in each replica, ownership is only an optimization: a rendezvous hash
ranks the replicas per record, and rank r waits r times 200 ms (10 ms for a failover). A wrong list
of live replicas costs a delay or a conflict, never a wrong result.

The price is that a replica can have a partial view. So a lost control connection is weak evidence:
it fails a learner after 10 s, a backup after 30 s, and a primary never.

## Cost of a move

Three cores, a fake store and fake switches in one thread; idle sites of 32 switches with 20
vswitches each; 100 moves of one vswitch inside a site of five switches. CPU is thread time of all
three replicas and the fake store, and includes polling each replica every virtual millisecond. The
machine's load average was near 60 on 32 cores, so the times are noisy.

| Switches | Vswitches | Transactions | Messages, all replicas | CPU per move in three runs, ms |
|---|---|---|---|---|
| 200 | 121 | 6.8 | 63 | 1.4, 1.4, 1.3 |
| 2,000 | 1,241 | 6.8 | 63 | 1.7, 1.0, 3.0 |
| 20,000 | 12,501 | 6.8 | 63 | 1.1, 2.5, 1.7 |

Six transactions are the move (create, copy, arm, commit, result, cleanup) and the rest trim a
history that the test limits to 20. One barrier write per request comes on top. The idle switches
sent no load reports, so their steady cost is not in these figures.

A first version of the measurement gave 0.9 to 1.4 ms at 200 switches and 2.9 to 4.6 ms at 20,000.
Its harness walked every fake switch between calls, which probably evicted the cores' data from the
cache. The table is without that walk. The counts are flat; the CPU times need a quiet machine
before they support the same claim.

Choosing backups reads the target's site and at most 16 other machines, so it grows with the size of
a site and not with their number.
