# Failure policy under load

## Problem

`hot-firewall` with the 30 ms failure timeout, on a machine with a load average of 78, made 151
repairs that nobody requested. It lost 68M of 219M packets and delayed others by 40 s. No process had
failed. The controllers' logs show the cascade:

1. A stall of the primary caused a seal. It did not answer in 3 ms and lost its copy.
2. The repair's copy loaded the new primary. 105 ms later the learner suspected it, and the next
   recovery left one replica. That commits nothing until 6M entries are copied, which took 8.3 s.
3. Each further suspicion sealed the lone primary and restarted the copy: ten times in 3.5 s.

The policy assumed that a wrong suspicion costs two transactions. It costs a copy.

## Changes

| Change | Reason |
|---|---|
| Backups that miss a seal stay, if the base is the primary of the newest epoch. | Their logs are prefixes of its log. The model confirms it, and finds a lost commit without the condition. |
| No seal unless all backups exist. | No quorum could exclude the primary, so the seal only restarts the copy. |
| A learner's suspicion does not count. | Backups and senders report a real loss as well. |
| After a stall of the primary, or of two of its peers, a suspicion must last 500 ms. | The first failover stays at 8 ms of virtual time. |
| A lone backup waits 300 ns per entry for its primary. | About half of the copy that would follow: 6M entries took 3.9 s at best. |
| A primary is isolated only if it suspects its backups. | Everyone suspects a stalled primary too, so its answer to the seal could be ignored. A test of the damping found this. |
| A first load sample gives no rate, and samples less than 500 ms apart are skipped. | Counters outlive an endpoint on a switch. After a move back, the whole count was taken for one second: 16M packets/s against a contract of 2M. |

Each change has a test in `tests/reconciler/overload_test.cc`. Their gains were not measured one by
one on a cluster.

## What counts as a stall

A suspicion also ends when the reporter stops probing, which follows every real failover. Counting
that would slow the next one. So a switch lists the suspects that really answered, and a message from
the suspect itself counts too. Both count only within 500 ms, since waiting would not have helped a
longer pause. Suspicions that nobody has refuted do not count: a lost machine silences several switches
at once. Stalls are counted among the vswitch's own peers, because some two of 2,000 switches have
always stalled recently.

The price is 500 ms more for a silent loss that follows stalls, and one needless seal at the start of
an overload.

## Rejected, by reasoning

- A longer failure timeout costs every real failover.
- A deposed primary that returns without a copy. On resuming it processes input before it reads the
  seal, so under load its log is usually longer than the base, and entries cannot be undone.
- Keeping learners through a seal. The sealed primary drops its streams, so this needs a second way to
  resume a learner. With the damping, an overload restarts a copy once.

## A bug that the fake switches hid

A real primary forgot its lagging backups when it was sealed; the fake did not. The recovery that
exists to remove them would have kept them, and repeated every second. The list now survives the seal.

## An attempt to reproduce it

The CI version of `hot-firewall` with 100,000 idle flows and the 30 ms timeout ran for 42 s on two cores
beside 20 busy loops. The old build sealed 0, 2 and 1 times, and the new one 0, 0 and 1 times. Neither
cascaded, so this shows nothing: a cascade needs a copy that takes seconds and saturates its switches.
The full scenario has not been repeated under overload.
