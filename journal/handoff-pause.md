# The first millisecond of a new primary

## Problem

`hot-firewall`'s median move added 0.77 ms where 0.1.0's added 0.50, and its worst 9.0 ms against 2.5.
[The same trace](preemption-during-moves.md#method) recorded every batch around a handoff. This is one at 1.2M packets/s on Zen 5:

| Time, µs | Step |
|---|---|
| 0 | The source appends the handoff and stops taking input |
| 40 | A backup applies it and passes it on |
| 110 | The target has started its term |
| 150 | The source has relayed its input, and the gateways are redirected |
| 230 | The first commit |
| 720 | Two batches of about 250 µs have worked off the queue, with cold caches |

Each step changed a status. Encoding it came before the poll's packets were sent, and waking the control thread then took another 20 to 35 µs,
three times on the target alone. An election does the same for each vswitch, and wakes three controllers and etcd when the CPUs are needed most.

## Changes

1. **Roles change after the packets are sent, and reports are coalesced.** A status leaves 3 ms after its first change, or 25 ms if the replica
   has campaigned. An update from a controller is still answered at once.
2. **The source relays input while the handoff commits**, if the target is under 1 ms away. In virtual time a handoff then adds two hops to a packet
   instead of three. A hop takes 40 µs on a polling switch and up to 1 ms on one with many slices. Over a longer path the commit could queue behind that input.
3. **Followers report their completion and compiled configuration.** The primary used to poll with barrier records. This was not meant to save time.

One run per cell on idle Zen 3 virtual machines, in ms. A handoff's figure is the worst one-way delay within 4 ms of it, as the median of 8 or 10 moves.

| | f674e84 | 26c473b without 1 and 2 | With 1 | With both |
|---|---|---|---|---|
| `hot-firewall`, a handoff | 0.96 | | | 0.58 |
| Its median move's worst excess, and the control | 1.8; 2.0 | | | 0.74; 0.61 |
| Its worst move, and the control | 46.5; 3.3 | | | 1.2; 5.6 |
| A handoff with a third of the flows and no send thread | | 0.67 | 0.59 | 0.71 |
| `crash-300-primaries`, outage | 34.9 | 32.7 | | 29.9 |

The differences in the fourth row are within the noise, so the gain of change 2 is shown only in virtual time. Part of the first row's gain is a lower cost per packet from
unrelated work. A handoff now adds about 0.44 ms, which is less than the machine's noise in a window of the same length as a move. The median move still
exceeds its control.

## The worst move

The 46.5 ms was the first move on a new virtual machine, 77 ms into the copy. The primary was not preempted, but its batches were many times longer. The
likely cause is the hypervisor: the learner takes the guest's used free pages, and every other allocation then touches memory that the host has yet to map. The later run first wrote and freed
16 GB, and its first move added 1.1 ms. The two were not compared on one commit, so this is unproven.

## Not built

Warming the target's caches needs the traffic itself, mirrored and run without effects. Waking its send thread early would save an estimated 50 µs.
