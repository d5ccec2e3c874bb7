# Moving and failing over attachments

**Problem.** Every tenant's traffic crosses two gateways, and `zinnia drain` refused both. A restart lost 130 to 730 ms of
traffic, and a crash cut the tenants off until the gateway returned.

The rejected options below were compared by reasoning, not built. All figures come from a 32-core machine with a load
average near 100, so they show correctness and not speed.

## The planned move

| Option | Verdict |
|---|---|
| Drain both directions, then reset the link | The pause lasts as long as the backlog, up to 0.5 s, and the vswitch must hold its outputs across the reset. |
| Hand over the offsets once the vswitch has freed all ingress | The same wait, plus up to 20 ms for the acknowledgement of the freed offset. |
| Hand over at once; the target fetches the retained ingress | Chosen. A link sender already handles holes, and range transfers already fill them, so the vswitch needs no change. |

The move has no copy, so the controller arms it at once, and the source alone decides between handoff and refusal. Messages
between the gateways use the vswitch's primary as a relay after two unanswered attempts. Otherwise a cut between the two,
just after the handoff, would leave no active gateway until a takeover.

A half-close was the first idea for stream clients. It cannot be taken back, so an abort would have cost the connection.
Start and stop records can, and the start record also tells a client which gateway won a takeover.

## The takeover

Ballot numbers chosen by the standbys were rejected: a restarted gateway could claim its predecessor's number and deliver
the same bytes again. The primary commits a link reset instead, and offers the generation to one process. The log does not
name that process. A successor that finds an unclaimed generation takes a new one, which costs a second reset and needs no new record type.

Handoffs raise the term and takeovers the epoch, so a takeover always outranks a concurrent handoff.

## Floating addresses

A draining gateway must receive on an address that it no longer announces. A `local` route does that but has no lifetime,
so a crash would leave it behind. A second copy of the address on `lo` expires. Each address serves one attachment, which
costs addresses and avoids a decision shared between slices.

## Wrong guesses

| Guess | Found by | Correction |
|---|---|---|
| FRR announces an address that is on both interfaces. | The BGP test had no route. | zebra chose the route on `lo`. That copy now has a peer address. |
| A source has released all its ingress at the handoff. | The stream test on real processes lost the frame sent with the answer to the stop record. | Release before the handoff. The simulated client had stopped too early to show it, and now sends until it answers. |
| Someone tells a restarted gateway that it is the location. | Simulator seed 14: a target crashed 12 ms after its handoff and returned in 5 ms, so nobody suspected it. | Every gateway compares locations with the primary each second. |
| One second without fetched bytes means a lost source. | Seed 23 lost 10 packets in a series of short partitions. | Only an unreachable or empty source counts. |
| The active gateway's evidence suffices for a recovery without a majority. | Reading the code, then a scripted partition: the backups served through a standby while the controller recovered the old primary. | Every standby must enforce the fence, and a restarted one refutes the proof. The controller replaces a restarted standby only while the primary reports a majority; an outdated report leaves a gap that no test covers. |
| A target may announce the address until its source's requests time out. | Seed 294: it drew traffic from the gateway that had meanwhile taken over. | It asks the primary for the location every 10 ms, and any later view ends the announcement. |
| Held frames can be policed when they are released. | Seed 485 dropped 145 conforming packets as `rate_limit`. | They are policed on arrival. |
| 70 ms of silence means a lost gateway. | Seed 23 had a takeover with no fault, on a flooded 20 Mbit/s WAN. | A takeover across a WAN waits 500 ms more. |
| A gateway that answers no probe is silent. | Seed 167 had a takeover with no gateway fault, on a flooded 40 Mbit/s LAN. | A datagram from the suspect, or a standby without a verdict, adds the 500 ms. An idle gateway behind a full queue may still send nothing; heartbeats would cover it and were not built. |
| Start numbers only rise. | Seed 294 at a later commit: every process that knew of two takeovers crashed before a controller heard of them, and the tenant ignored the next, lower number forever. | The client forgets a number when all its connections have closed. Skipping numbers after a state loss was rejected: it would outrank the controller's own skip, and not cover a recreated slice. A standby that survives without having learned the view still leaves a gap. |
| A lease of 50 ms plus two round trips can always be renewed. | Reading the code: that round trip is the minimum, without queueing. | The gateway asks for twice what its last renewal took. |

## Results

| Run | Result |
|---|---|
| `ci/gateway-drain.yaml` | 33 moves, 0 of 102,319 packets lost; worst excess delay 23 ms against 18 ms without a move; safe to stop in 0.46 s. Four more runs lost nothing. |
| `ci/gateway-crash.yaml` | Outages of 175, 111, 151, 123, 95 and 168 ms in six runs, against a target of 100 ms; no packet duplicated or reordered |
| The same faults in the simulator | The standby is active within 100 ms |
| Linux hosts, 100 moves, gratuitous ARP | About 29,000 packets; no difference between the captures during the moves; 36 s |
| The same with FRR | About 81,000 packets; no difference; 97 s, because BGP keeps the older route until its withdrawal |
| `zinnia-simulator --standbys --seeds 800` | 34,474 attachment moves and 2,823 takeovers; no duplicate, reordering or loss outside a fault window |

Four of those seeds failed: 167 as above, and 88, 260 and 305 with stalls. Seed 88 stalled after a vswitch's move over a
saturated 20 Mbit/s WAN, with no takeover, and 260 and 305 did not recur. Seeds 1 to 330 pass after the correction for seed 167.
