# Data plane trade-offs, and the targets that are still missed

Measured on an idle 32-core AMD EPYC virtual machine with shortened scenarios, variants alternating.
Each number in a list is one run. The patches are in [alternatives/](alternatives/); none was adopted at the time.

## Backups, hedging, polling and commit

`throughput.yaml` (firewall and NAT). The delay columns use 10,000 flows at 1M packets/s for 2 s. The last
column offers 5M packets/s over 1M flows and averages the delivered rate of three seconds; in the third run of
the first and third rows the generator fell under 99% of its schedule.

| Variant | p50, us | p99, us | Packets per CPU second, all switches | Saturated, M packets/s |
|---|---|---|---|---|
| Two backups, log sent to both at once, polling | 118, 116, 122 | 286, 249, 237 | 0.20M | 3.3, 3.6, 3.5 |
| One backup | 108, 104, 96 | 233, 221, 184 | 0.25M | 3.7, 3.9, 3.3 |
| Hedged log | 106, 106, 102 | 233, 192, 212 | 0.25M | 3.7, 3.1, 3.6 |
| Sleeping (`--poll-us 0`) | 217, 229, 237 | 401, 409, 417 | 0.30M | |
| `release-without-commit.patch` (unsafe) | 116, 110, 114 | 200, 204, 237 | 0.20M | |

- A second backup costs 14 us and one core. Its effect on the saturated rate is within the spread.
- Hedging defers the log to the slower backup until a commit is 150 us late, 48 KiB are pending or 1 ms has
  passed. It recovers nearly all of that cost. At 100,000 packets/s it also saves 27% of the CPU time, but the
  median rises from 270, 278, 278 us to 303, 303, 311. It has not been through the simulator or the fault
  scenarios, so it stayed a patch until [later](cpu-per-packet.md).
- Polling halves the delay and takes 50% more CPU time.
- Commit adds 2 to 8 us when the primary is busy. The patch still sends the log, so this is the wait alone.
  At 100,000 packets/s, releasing early was slower (294, 294, 311 us), which is unexplained. That patch was wrong: it
  still released only when some acknowledgement arrived. [The corrected figure](cpu-per-packet.md#the-delay-of-a-commit) is 40 us.

## Which replica scans

`hot-firewall`, five moves per run.

| Snapshot source | Median move's worst excess, ms | Control, ms | Duration, s |
|---|---|---|---|
| A backup's packet thread | 2.7, 1.9, 2.0 | 2.1, 1.9, 1.6 | 0.93, 0.76, 0.82 |
| The primary's (`snapshot-from-the-primary.patch`) | 3.7, 3.0 | 1.2, 1.4 | 1.85, 1.03 |

[packet-thread-stalls.md](packet-thread-stalls.md) compares a copy thread.

## Throughput

A profile of the saturated primary at 1 kHz, taken on a loaded machine, is flat. Its largest entries, in
samples: `probe_entries` 179, `mark_written` 177, `find_first_slots` 174, the kernel's
`_raw_spin_unlock_irqrestore` 150, `Nat::process_packets` 134, `memmove` 99, the firewall's loop 92, the NAT's
`find_stored_entry` 89, and AES-GCM 102 in both directions. Table accesses dominate. The functions alone take
121 ns per packet when they write nothing, which leaves 46 ns for everything else at 6M packets/s.

The guess was that `mark_written` and `find_stored_entry` were serial cache misses of NAT session updates.
`nat-update-prefetch.patch` overlaps them. It delivered 3.6, 3.6, 3.4M packets/s against 3.4, 3.8, 3.7M without
it: no gain. [A later profile](packet-path-cost.md) found that the lab was a limit too.

`flow-setup` sends three packets per flow, so 2M flows/s also needs 6M packets/s. At that rate the median delay
was 3 to 5 s, and one of three runs dropped 1.2M packets at a full queue.

The report's per-core rates showed the offered rate in overload (5.0M while 3.5M were delivered each second),
so they mean something only in a run without a backlog.

## Stalls of 2 ms

These were guesses. [packet-thread-stalls.md](packet-thread-stalls.md) has the causes.

The steady p99 of `hot-firewall` without moves, one run per figure:

| Setup | p99, ms |
|---|---|
| One core per gateway | 3.0 |
| The same after a warm-up of 32 s instead of 8 | 1.8 |
| The same with the lab's unpinned threads confined to two spare cores | 2.2 |
| The same without bystanders | 1.6 |
| The same without new flows | 21.5 |
| Two cores per gateway | 0.6; 1.4 with the lab's threads confined |
| The setup of [the first profile](first-data-plane-profile.md): no bystanders, other CPU numbers, 3 s of warm-up | 0.44 |

The scenarios therefore got two cores per gateway. That guess did not hold: three later runs gave 2.0, 1.7 and
2.0 ms. `baseline-v1` gave 1.7 and 2.3 ms on the same file, so this is not a regression. The cause is unknown,
as is the reason for the 21.5 ms.

`move-10k` is worse than `move-10m` (4.2, 2.0, 1.4 ms against 1.05, 0.40, 0.62), with a quiet control. Its move
takes 15 ms, so the target may become primary before its control thread has prefaulted pages. That is untested.
