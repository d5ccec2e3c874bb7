# Backups apply their log in batches

## Problem

In `site-rings` at 1.6M packets/s, applying the log took 15% of the hosts' time, although `thin_backup` showed only 517 instructions and 2 misses per packet.
That case has 250 flows per slice and no state changes. Temporary counters on one real host showed, per second and 350,000 packets:

| Event | Count |
|---|---|
| Records appended; with table changes | 59,000; 16,000 |
| Log messages received; records applied | 82,000; 113,000 |
| Table sections applied; entries in them | 64,000; 120,000 |

A section had two entries, so its three prefetching passes overlapped nothing. On that machine a dependent load from memory takes 190 ns, and an independent prefetch 4 ns.

## Design

- The first backup acknowledges the receipt of each record at once, which commits it, and applies its log at most every 8 ms or 16 KiB. The second backup already got its log at that interval.
- The primary allows that in each message, from feature level 5 on. It does so only on a switch with eight or more active slices, and not while it has a learner, a checkpoint
  that the backup has not applied, or a handoff or transfer that waits for the applied log. It withdraws the permission with an empty segment.
- A probe, a vote, a new view and any control step apply the log at once. A timer does so after 12 ms, before the primary would probe.
- The table changes of all those records are applied together. The entries of up to 64 sections are prefetched first, and `IndexUpdates` queues the index changes of all tables.

No safety rule changed: a backup could already hold acknowledged records that it had not applied, and a vote already counted them.
Random simulations seldom have eight active slices on a switch, so they also ran once with that condition removed.

## Result

On an idle 32-core Zen 3 virtual machine, the backups' functions took 7% of the hosts' samples at 2M packets/s, against 15% at 1.6M on the Zen 5 before. That is one run of each, on different machines.
The flat host, which also applies every 8 ms, has 6%. `thin_backup` is unchanged at 519 instructions, since it has no table changes.
