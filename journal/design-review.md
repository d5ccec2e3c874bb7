# Design review

## Method

An independent reading of `src/link`, `src/replication` and `src/node`, of the reconciler's move,
recovery and cleanup code, and of five changes to tests. Nothing was built or run: each sequence below
follows from the code and was not reproduced. The functions, planner, store, daemons and lab were only
searched, for unused names, duplicated lines and I/O in the cores. The findings describe the code as it
was reviewed; later commits may have fixed them.

## Defects

No sequence was found that duplicates, reorders or leaks a packet, or that loses a commit.

| | Sequence | Effect | Proposed fix |
|---|---|---|---|
| 1 | A recovery keeps the primary and an unsealed backup. The backup selectively acknowledges log bytes of the new epoch above a gap. The late seal then makes it discard them. | The sender never repeats them. The backup stalls but answers probes, so it counts as healthy, and copies from it make no progress. | Discard nothing if a sender of the seal's epoch or a later one is known. |
| 2 | A healthy vswitch is sealed, and the controllers lose their majority before the second transaction. | Traffic stops until the majority returns, against P3. | Needs a protocol change: [the vote after a seal](seal-vote.md). |
| 3 | A cut-off primary learns of its replacement and of a removed link in one update. | It retains that link's outputs for ever, which blocks cleanup and drains. | Apply the newer configuration when the primary retires. |
| 4 | The nearer of two backups dies. | Input is paced by the dead backup's RTT: with 0.1 and 20 ms, it runs for 0.7 ms in every 20 until the backup is replaced. | Ignore silent backups in the commit RTT. |
| 5 | The source pauses for three failure timeouts just after its handoff. | Its last outputs are skipped, and no counter shows any skip. | Count skipped bytes. The limit is now documented. |
| 6 | A gateway restarts after its link has filled. | Counting the discarded packets walks up to 3.7 million records on the packet thread. | Keep a running count, or count in the background. |
| 7 | Many links of one switch fill at once. | Queues are bounded per link (250 MB by default), not per slice or switch, so memory can run out. | A limit for the switch. |
| 8 | Slices are created and deleted for a long time. | A switch keeps a record of every endpoint that it has hosted, and walks them all for each load report. | Keep deleted IDs apart. |

## Differences from the design

- The packet thread is shared per endpoint, not per slice by deficit round robin.
- A move never aborts because a buffer would overflow, and the lag that the handoff accepts keeps growing.
- A deposed primary probes every 7.5 ms, but a failover's skip waits only 1.5 ms and a round trip, so a
  reachable former primary can be skipped.
- Retention is under 250 ms above 34 Gbit/s.
- A frame does not authenticate its destination, so another switch of the slice accepts a replay once.

## Changes to tests

| Change | Verdict |
|---|---|
| The simulator's 2 s delay bound applies to one controller fault at a time. | Weaker than P3. It exempts the loss of a majority and hides defect 2. Only slices that were sealed should be exempt. |
| The simulator's P5 check accepts any submitted specification. | The reason is valid, and moves are still excluded. It misses a late rewrite to an old specification. |
| A redirected packet skips the remaining functions in `FunctionsRedirectConsumeAndOriginate`. | As strict. The expectation is exact, and only a router redirects, which must be the last function. |
| The NAT's leak check excludes the mapping log. | Slightly weaker than needed: it also excludes the pending ICMP errors. |
| The forced recovery test runs 10 ms more. | As strict. Time is virtual and the assertions are unchanged; health follows the handoff before the store does. |
| The small consolidation scenario allows the lower bound plus one switch. | Looser than 5% for a bound under 20, so it is only a smoke test. The planner's unit test holds the 5%. |

## Structure

- No source file has more than 600 lines. `node.cc` has three jobs: dispatch, queries and reports.
- The first 60 rows of a search for duplicated lines were includes, constants, fields and short test
  fragments. None was product logic written twice.
- One function had no caller, `CongestionControl::get_smoothed_rtt`.
- The cores mention no clock, thread, file or logger, and a test checks their symbols.
- Some methods are bare verbs (`stage`, `retire`, `consume`), and some names are metaphors
  (`straggler`, `founder`, `victim`, `endanger`).
- Three statements in the manual were false and were corrected: that no promise depends on a timeout,
  that placement knows no latencies, and that an incomplete handoff is always sealed after 1 s.

## What was done

Defects 1, 3, 4, 6 and 7 were fixed as proposed. Defect 1 was reproduced first:
`Node.LateSealKeepsWhatABackupAcknowledgedToTheNewEpoch` fails without the fix. `LinkSenderTest` covers 6
and 7; 3 and 4 have no test of their own.

Later changes:

- Defect 5 and the skip of a reachable former primary: see [the wait](receiver-decides-skips.md#how-long-to-wait).
- Defect 8: a deletion frees the counters, and a switch keeps those of at most 1,024 former endpoints. It
  still keeps 16 bytes for each endpoint, against late updates, but never walks them.
- Slices share the thread by deficit round robin. A frame's tag covers its destination's address; a restarted
  switch at the same address can still accept a replay once.
- `node.cc` is split into the datagram path, `EndpointRegistry` and the queries.

A move still never aborts because a buffer would overflow, and retention is still under 250 ms above 34 Gbit/s.
