# Leads that nobody has settled

Model testers and engineers noted these while they worked on [the bugs](bugs/). None has a test.

| Seen on real processes | Note |
|---|---|
| Router fragmentation at an MTU of 68 delays another slice by up to 0.6 s. | Also in 0.2.0; no loss |
| A pause of both backups in a chain causes policer drops, and a slow reader hides a dead backend. | Also in 0.2.0 |
| Behind a shaped veth, VXLAN output reordered 128 and 163 frames. | Not in 0.2.0, nor with the veth's input on one CPU |
| One random reassignment of VNIs crossed 128 frames. | Probably the test endpoint's own ARP queue; unproven |
| A SIGSTOP of the temporary process after the handover of a restart in place left the gateway dead. | Not examined |
| RST-14's scripts failed once and timed out once, at load averages near 280. | They pass otherwise |
| A slice behind a slow reader was reported as unavailable in 2 of 4 runs. | No loss |
| With a 0.2.0 controller still running, `rotate-key` joins a running rotation. | SEC-11 during an upgrade |
| A rebalance exits with 0 although all its return moves aborted. | In 0.2.0 |

From the source only:

- A disconnected standby can take over with its former `peers` list or without a BGP session.
- A floating move's check of the next hop ignores source-based routing.
- A move that waits for a neighbor's handoff may delay a repair, and a postponed handoff may fail a drain behind a narrow link.
- A 0.2.0 successor may skip packets after a partly logged copy of deferred recipes.
- `get switches` keeps the former version after a restart in place.
- A restored store that is deposed before it confirms a vswitch can still raise its generation.

`Recovery.RepairHandsOffOverASaturatedPath` failed for 15 of 40 other seeds before the fixes of MOV-7 to 9, and was not measured afterwards.
