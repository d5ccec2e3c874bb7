# A primary's turns on events

## Problem

Every message for a primary ran all of `PrimaryTerm::run`: 3.3 times per log record, it polled the peers, the lanes, bucket transfers,
the handoff gates, each active link's pins and each stream. A turn also built its times once per batch and once for the timers, and asked
every table for its next expiry three times. `thin_primary` took 7,776 instructions and 103 data misses per packet, at 4.4 packets per record.

## Design

| Event | Work |
|---|---|
| A segment | Marks its link *readable*, and enqueues the turn |
| A turn | Reads the readable links, and logs the *changed* ones. It asks once for the earliest timer, and computes the timers' clocks only if that is due. |
| A log acknowledgement | Releases the outputs and inputs of the links that the committed records list |
| A freed offset | Releases the pins of the *pinned* inputs. The edit floor is a stored minimum. |
| Any of them, while a handoff is armed, outputs are unsettled, or a transfer or recovery runs | Also wakes `PrimaryTerm::run`, which has only those steps |

Two *holds* stop turns: the end of the log (an undecided handoff, or a chosen successor), and a log that waits for its path or a late commit.
The turn belongs to the term, so none can run after it. The plan's separate `EndpointEntry` was not needed: the work item and three bit sets are its fields.

Two checks stay inside the turn as one branch. A packet must follow the checkpoint with its sender's view, and a transfer's source must log a loss of
state first. As holds that the control step clears, they would give a shard in a transfer a turn only in every second poll.

The check for excessive pins has no timer. A neighbor whose packets are pinned keeps probing, and each probe is an event.

The simulator checks after each poll that no readable packet, due timer, secured pin or ended hold is left without a queued item.
The mutations `keep_pins_after_ack`, `no_turn_for_timers`, `no_turn_after_fault`, `end_all_turn_holds`, `pin_without_free_limit` and
`expire_flow_of_waiting_packet` show that it, or a test, catches each. Random seeds did not catch the fourth within 100 s, nor an existing scenario the fifth, so each got a test.

## Each change's gain

Instructions and misses per packet of `thin_primary`, from `tests/benchmark/count_instructions.py`. Other work landed between the rows.

| Change | Before | After |
|---|---|---|
| Redelivery and arrival notices deleted; turns, commits and pins on events; times and timers once per turn | 7,773 / 105 | 7,239 / 100 |
| Only the next turn's functions and tables are prefetched, and a message schedules only what it can make due | 5,207 / 93 | 4,909 / 90 |
| The same in `thin_chain`, which has two firewalls in series | 13,444 / 234 | 11,566 / 225 |
| A turn's small steps are inlined | 4,909 / 90 | 4,834 / 90 |

In the second row the lists account for 227 of the 298 instructions, and in the third for 1,666 of 1,878.

The first row was planned as a step without a change of behavior and a second one. They landed together, because the first alone would have been
rewritten at once, so the simulator's digest changed. Its figure includes the first steps of the streams and the log, of which one added 67 instructions.
Links still were polled then, and the log acknowledgement still woke the control step.

## Loading the input

On saturated hosts, 7.9% of the time was one load in `peek_records`: each record's length locates the next, and its prefetch covered one line in six.
It now loads every line, 4 KiB ahead. That costs 33 instructions per packet. `thin_primary` with bursts every 20 ms, in five simultaneous pairs on a
shared machine, took 333, 366, 457, 483 and 501 ns per packet, against 360, 477, 518, 566 and 588. With bursts every 1 ms there was no difference.

## Prefetch lists

Each slice listed the memory of all its endpoints, and each turn loaded that list, in a chain also the other vswitch's part. Since messages are
dispatched on arrival, most of it had just been read. Now a primary lists only its functions, tables and logged links, and nothing else has a list.

Replays on a shared Zen 5, in ns per packet: the best and the median of seven alternating runs.

| Case | A list per slice | A list per primary |
|---|---|---|
| `thin_primary` | 908, 1,073 | 919, 1,140 |
| `thin_chain` | 2,103, 2,467 | 1,913, 2,053 |
| `thin_gateway` | 221, 303 | 190, 252 |
| `thin_backup` | 88, 95 | 97, 117 |

The medians of five earlier runs of `thin_chain` were 2,414 with the list per slice, 2,766 without any, 2,639 with all of one primary's memory, and 2,514 with
its functions and tables. All of these differences are near the noise. On Zen 3, `thin_primary` took 2,635 with the list per slice, 2,621 without any and 2,396
with functions and tables, but `thin_gateway` took 446 with its list and 642 (419 to 705) without. **The saturated rate of a real cluster was not compared.**
A replay's memory fits the last-level cache, so gateways and backups should be checked there.

## What did not pay

| Attempt | Result |
|---|---|
| GCC's link-time optimization | About 7,200 instructions fell to 6,719, with equal misses |
| The same with a profile of four `node_benchmark` cases | 6,264, and `thin_steering`, which was not in the profile, 10,331 to 9,810. The best times of three runs were 914 and 923 ns per packet, against about 1,000 and a noise of 30%. The build would take twice as long. |
| A gap of 2,112 bytes between pages, so that the queues' first bytes use different cache sets | No difference on Zen 5 |
| Taking a new term's input before its first commit | It already does. A handoff adds two hops in virtual time (`HandoffDelayTest`). Its real time was not measured again. |

## Failures

- **The log's timer ran before the turn of the same poll.** With a packet every 2 ms, each record then just missed the deferred backup's send, which stayed one
  record behind. The log now waits for a queued turn.
- **Three scripted tests depend on their seed**, and this change made them fail. With 30 other seeds, before and after:
  `RouteCapacity.AGatewayWithdrawsOnlyIfTheOthersCarryTheIngressOfAllAttachments` failed 28 and 28 times,
  `Router.PacketsThatUseOneLinkOfARingAreNotSentToBackups` 4 and 6 times, and `InheritedPins.KeepTheInputForASuccessor` 5 and 5 times.
  In the last two, a backup behind the saturated link campaigned without a suspicion, presumably because congestion loss made the path count as degraded.
  `HeavyLoss.BetweenSitesReplacesTheBackupOnlyOnce` depends on its seed too: 3 of 30 failed before the packet path changed, and 7 after all of its changes.
- **The mutation `forget_scanned_pins` escaped** its scenario, whose elections depend on the seed. It now has one that compares retained input with unsettled outputs.
- **A draining primary's link missed a wake-up** when its successor's record grew a hole in their shared queue. The simulator's check reported it in one seed in six.

## What remains

With the changes of the streams, the log and the loop, `thin_primary` takes 4,614 instructions and 89 misses, and `thin_chain` 11,015 and 222. The goal was 4,300.

A chain on one switch makes three records where two vswitches on their own make two, because the second's input arrives only after the first's commit.
The primary's own code took about 1,000 instructions per packet before the last row, in 40 functions of which none exceeds 80. A message follows six pointers to its link.
