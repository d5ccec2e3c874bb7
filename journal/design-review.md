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

## Second review

An independent reading of the changes from 46497b1 to 6cd46a9: the vote after a seal and its model, the
output copies, the skip rule, rollbacks against drains, the dirty bits, the scheduler, the send thread,
the HTTP server, and the changes to existing tests. For structure, `src/function`, `src/planner`,
`src/store`, `src/controller`, `src/switch` and `src/lab` were searched, and a few large files of each
were read. Nothing was built or run, so no sequence below was reproduced.

### Defects

| | Sequence | Effect | Proposed fix |
|---|---|---|---|
| 1 | A's log ends at 100, and B's and C's at 90. B starts a proposed set at 90, processes input, and is cut off before anyone sees its vote. A repeated seal installs A and C at 100. B returns, still named (as a learner, say), and asks how much of its epoch survived. | `find_epoch_end` answers 100 for a log that B never wrote. B releases uncommitted outputs at offsets that A also uses, against P1. The model has no commit query. | The query names the asker's first epoch. Answer zero unless the log contains one of the asker's epochs. |
| 2 | Outputs commit before the peer's generation is known, and are sent before the checkpoint with that generation commits. The primary is lost and the gateway restarts. | The successor sees no reset and sends its copies again: duplicates. | Discard the copies of a link whose logged peer generation is zero. |
| 3 | A packet of a light link is unacknowledged when a learner joins. The learner becomes the primary, and the former primary is lost. | The learner has no copy, and the backups trim theirs to its queue. The packet is skipped, although the manual says that a light link loses nothing. | State the limit. |
| 4 | A seal reaches one backup, another member is dead, and the controllers lose their majority. | The backup's notice seals a healthy primary, and no fallback can get every vote. | Within a documented limit. |
| 5 | An API handler throws. | The controller terminates; the former server answered 500. No request that throws is known. | Catch in `handle_request`. |

No sequence was found in which both outcomes of a vote start, a commit is lost, a drain succeeds before a
rollback to its switch, a change is missing from the log, or a link stalls for ever.

### Changes to tests

| Change | Verdict |
|---|---|
| The simulator's 2 s bound covers sealed slices, and a former primary may be impaired for 1 s, not 30 ms. | Stricter. Two exemptions are new: the time before a slice's first delivery, and a successor without a backup. Both cases need a controller. |
| The simulator draws a rate for output copies, and a loss of the majority. | Every seed now gives another run; none is pinned to a defect. The checker excuses a deposed primary's outputs whether or not they were copied, so only node tests check that a light link loses nothing. |
| The mutation `no_skip_after_handoff` follows the new code. | As strict: the same expected violation. |
| The model has a fifth epoch and the vote. | As strict without a vote. An armed move, a vote and a repeated seal together are searched only with `LONG_SEARCH`, which no test sets. |
| The failover tests' 8 ms and two transactions end at the vote or at the gateway's forwarding entry. | As strict for traffic, which resumes there. The third transaction has no bound. |
| The false-suspicion test allows epoch 6, not 4. | As strict: a seal takes three epochs, and a second seal still fails it. |
| Node tests drain for 3 s, not 2 s, and their fabric marks a deposed primary as lost. | The longer time follows the 2 s skip wait, and is a looser bound on it. Skipped bytes must now equal the loss exactly, which is stricter. |
| HTTP: 431 above 16 KiB replaces 414, and a compressed body gets 415. | As strict, for changed behavior. A chunked body is added. |
| The NAT's fragment test accepts any outbound identification. | Needed, because the NAT now assigns it. All fragments must agree, and the other bytes are exact. |
| The audit's rules for loss, delay and location. | Stricter, except that a loss during any fault of the data path is now accepted up to the slice's `queue_full` count. |
| `scenarios/ci/split-brain.yaml` has all six functions. | More functions, but no ICMP flows, which were 2%. Other scenarios only gain functions. |
| `failover`, `hot-firewall` and `wan-move` give switches or gateways more CPUs. | The load and limits are the same, but the figures do not compare with earlier ones. |
| The thread sanitizer ignores races with a frame in `libcrypto`. | Weaker: it also hides a real race on an OpenSSL object. |
| Fuzz targets, state and link tests, and one error text follow new interfaces. | As strict. |

### Structure

1. `src/store` has its own listener and accept loop (`open_acceptor`, `accept_stream`, `SupervisorServer`),
   with the logic and the error text of `transport/acceptor.cc`. Both call their type `Acceptor`.
2. The steady clock is read by three identical functions, in `transport/event_loop.h`, `lab/wait.cc` and
   `traffic/worker.cc`. Unix time is computed in seven more files, and only the lab has `to_seconds`.
3. `function/backend_pool.cc` has three jobs: records and drains, selection, and health checks.
   `reconciler/recovery.cc` has four: quorums, waits, the vote's outcome and forced restarts.
   `lab/process.cc` also reads `/proc` and files.
4. Limits that must agree are defined twice: `kMaxDatagramsPerSend` and `kMaxBytesPerSend` (`link/outbox.cc`,
   `attachment/vxlan.cc`), and `kMaxMtu`. `kForward` is defined twice, and is `kAdmitted` in a third file.
5. `Cluster::find_socket_owner` and `kill_node` recognize a controller by its data directory, and
   `configure_tls` by its API endpoint, although `NodeSpec::kind` exists.
6. Metaphors remain: `victim`, `straggler` and `endanger` in the simulator, `doctored` and `excuse` in the
   audit and the lab, `DropLedger`, `LoadLedger` and `sweep_debt_`. `TokenBucket::refill` and `consume`, and
   `Function::configure`, are bare verbs.

The first 30 rows of the search for duplicated lines held no logic written twice. Every function in a
header has a caller, though six have one only in tests. No core includes a header for I/O or reads a clock.
No source file has more than 460 lines.

### What was done

- The commit query was fixed differently from the proposal. Another primary's epoch can lie between two of
  the asker's, so the asker's first epoch is not a sufficient bound. It now asks about each epoch that it
  started, newest first, until one is in the current log.
- The copies of a link without a logged peer generation are discarded, and an API handler's exception gives
  status 500.
- Structure: items 3 and 4 were fixed, and most names of item 6. Items 1, 2 and 5 followed later: the supervisors use the
  transport's acceptor and `src/http`, and `base/clock.h` reads both clocks.

## Third review

An independent reading of the changes from 0aa5636, release 0.1.0, to 7cc79f0: the evidence for a failover,
the hedged log, congestion control, the send thread, pacing, the frame dispatcher and its queues, the
functions' fast paths, the tables, and the changes to existing tests. The Python benchmarks were not read.

The lab then ran both builds through about 40 partitions, impairments and crashes of one vswitch, at
2,000 packets/s on a loaded machine, so the times are rough. A rolling upgrade from the release passed.
So did four CI scenarios with the odd-numbered switches and controllers on the release, before the fixes below.

### Defects

All but 4 were reproduced. "Never" means not before the partition healed.

| | Sequence | Outage: release, as reviewed, after the fix | What was done |
|---|---|---|---|
| 1 | New controllers, and backups of the release, which do not probe their primary. The primary is lost. | 56 ms, 1,058 ms, 45 ms | A status says whether a backup probes. If not, a suspicion stands in. |
| 2 | The primary reaches its backups, but no sender or controller. The replicas' vote resumes it after 0.5 s, before the controller's wait of 1 s ends. A test claimed a failover, but its fake switches never vote. | 71 ms, never, 0.26 s | Such a primary gets 200 ms. |
| 3 | The primary cannot send to its backups, and answers the seal first. It stays, with its longer log as the base, which they never reach. | 0.1 s or never, mostly never, 0.35 s | The recovery waits for the backups if all suspect it. Partly open. |
| 4 | A small send is queued just as the send thread falls asleep. Nothing wakes it until the next send to that peer. | | Every queued send wakes it. |
| 5 | The primary sends, but hears no sender or controller. Its own suspicion of the sender prevents the seal. | 0.12 s, never, 0.74 s | That suspicion counts only while it answers probes. Partly open. |
| 6 | One gateway and one controller lose the primary. That controller seals every 15 ms, which aborts the move that would repair the path. | 3.2 s, never, 3.6 s | Such seals are spaced, and spare that move. |

Two cases remain, both as in the release and both in [guarantees.md](../docs/guarantees.md). Traffic still waited in one of six runs
in which the primary was cut off from all other hosts, and at 80% loss, probably by defect 3. With a single backup, defect 5 still
never fails over. The simulator bounds needless failovers, but it found none of these missing ones;
`scenarios/ci/partial-partitions.yaml` now covers seven such partitions.

No run of this review lost, duplicated or reordered a packet. No sequence was found that repeats a nonce, uses a freed key,
dereferences a prefetch list, or makes a fast path decide differently from the general one.

### Changes to tests

| Change | Verdict |
|---|---|
| A mutation test runs until its expected violation appears, and no longer stops at the first failing seed. | Justified: a mutant can cause several violations, and their order depends on the trajectory. It accepts more runs, but still fails unless the named checker detects the mutant. |
| The simulator draws two more faults and a backoff, and a loss of the majority also delays the suspect's reports. | Stricter. Every seed gives another run; none is pinned to a defect. |
| With defect 2, the new liveness checker allows a deposition after 195 ms, not 990 ms, if any other switch was cut off from the primary or had late reports. | Weaker than before, and than needed: the product does so only for a sender's suspicion. |
| With defect 2, two new recovery tests withdraw or omit the gateway's suspicion. | Weaker, and needed: their former input cannot be told from defect 2. A sender's stale suspicion can again depose a primary that the controller does not hear for 200 ms. |
| The fake switches answer probes and report an unresponsive primary at once. | The assertions are unchanged. The backups' second timeout below about 1,000 packets/s is outside these tests' bounds. |
| The audit exempts only injected faults, no longer exempts a full queue, compares all clients' reads, and adds TCP. | Stricter. The local audit waits for a recovery after each restart, which its next step already did. |
| The audit dates an operation from the first request with its key. | The checker was wrong: an unanswered request can take effect. An earlier commit or another key is still rejected. |
| The new `ci/partial-partitions.yaml` was lowered from 2,000 to 400 packets/s after it lost packets. | Weaker: it hid a real loss, and this review did not notice. 7cc79f0 fixes the loss and restores the rate; four runs then lost nothing. The fix has no unit test. |
| The copy's model gains stalls and a rate, and the node fabric a bottleneck. Other tests follow new interfaces. | As strict: the defaults and the former limits are unchanged. |

No existing scenario changed.

### Structure

- `list_hot_memory` is in 42 files, with two guessed object sizes. A wrong list costs only time, so no test notices one.
- One unused function and two wrong comments were found and fixed.
- The wait for a primary has five timeouts in `seal_wait.cc` that race with the vote's 0.5 s in `seal_vote.cc`. Only comments relate them.
- No core gained I/O, and no changed source file has more than 450 lines.
