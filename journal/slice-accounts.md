# Committed packets first, and the excess by weight

**Problem.** A contract commits a packet rate, but a packet thread served all slices by deficit round robin. With 100 backlogs, a round takes tens of milliseconds, and a packet of a chain waits for four:
at the ingress, at each vswitch and at the egress. A gateway also read every due port in one batch, however long that took.

## Design

Each slice has a `SliceAccount` on each thread. A gateway's `IngressScheduler` runs a second `Scheduler`, with an account per port, so the logic exists once.

**Tokens.** The bucket fills at 9/8 of the committed rate, and holds 100 ms. At exactly the rate, random arrivals would empty it now and then. A packet takes one token, or one per 4 us in functions if that is more,
so that slow packets cannot turn a small commitment into the whole thread. Items with tokens run first. The others keep a quarter of a poll's budget, so an overcommitted thread still runs handoffs.
Commits, backups' acknowledgements, transmissions and elections have their own stages, and never wait for an account.

**Weights.** A *round* offers each queued item a turn in order of arrival. It ends one quantum of virtual time behind the backlog that has had least for its weight, and a slice beyond that end is deferred.

| Option | Result |
|---|---|
| The former round robin with a quantum times the weight | A slice has one turn per round, which costs at most about a quantum, so a larger one changes nothing. Cheap turns also got less than their share. |
| Several turns per round | A weight of 100 would delay every other slice by 25 ms. |
| Start-time fair queuing | A thin slice always goes first, so each of its packets becomes a log record, and the largest tenant gets only what those leave. |
| **Rounds in virtual time** | In `slice_account_test`, weights of 1, 3 and 100 get their shares within 4%, and a thin slice waits under 0.6 ms beside the heaviest. |

Only the last was built; the others were rejected by reasoning. Two mistakes showed in its tests:

- Deferred items were queued before those that had run in the same *call*. When a round spanned several polls, some were offered twice and others not at all. They now wait in a list until the round ends.
- A slice without tokens went to the end of the queue, and got 54% of its share of the excess. It now goes to the head, where its lead decides.

Applying a backup's log is no longer charged. No account can defer it, and the debt would delay a new primary's first turns.

**Batches.** Polls and ingress periods grow in an overload, and each hop waits for one. A thread that has run a committed turn in the last 100 ms keeps its polls at 128 turns, and a committed port's period is at most 0.8 ms.

**Arrival times.** A port can now wait for its read while polls continue, which `PauseDetector` would not notice. The gateway therefore reports the oldest last read of the waiting ports.

## Events

`CommitmentTest` covers the first three.

| Event | Behavior |
|---|---|
| Move, failover | A primary takes its rate and weight from the configuration in its log, so a successor needs no controller. It starts with a full bucket. |
| Update | It applies when the primary has logged the configuration. A port follows within 20 ms. |
| Restart in place | The gateway applies its saved updates again. |
| Restore, upgrade | Nothing is stored or sent. Without a commitment, the weight is 1. |
| Split | Contracts are refused beside sharding. |

## Measurements

`committed-cpu.yaml` with 300,000 flows, a constant rate and no drain, once each on a shared Zen 5 with a load of 25 to 40. It carried about 3M packets/s. The cells are the ten tenants' p99 in ms. They lost nothing in any run.

| The others' packets/s | Without contracts | With contracts |
|---|---|---|
| 1.8M | | 8.4 to 9.2 |
| 2.8M | 28 to 43 | 6.2 to 9.4 |
| 5.6M | 218 to 352, and 132 elections | 24 to 37, and 174 elections |

An earlier run at 2.8M, beside more compilers, had 115 to 243 ms with contracts, and 72 elections.

The scenario itself, with its drain, once on an idle 32-core Zen 3: the ten lost nothing, with a p99 of 5.0 to 6.8 ms and a worst delay of 30 ms. One uncommitted tenant of the middle ranks had 14.7 ms.
The drain's 180 moves took 5.7 s, and there was no election. **The target of 5 ms is missed by eight of the ten.** That site has since carried 1.8M packets/s without loss, so its 3M are less than twice its capacity.

At 4.2M on the shared machine, with a load above 100, the ten had a p99 of 0.3 to 1.9 s with contracts, and 3.7 to 8.3 s without. They lost nothing, and the drain finished, after 151 and 209 elections.
The cause of the elections was not traced. The lab calls such a run invalid, because a saturated gateway blocks the generator's other tenants.

## What remains

- A committed packet shares the tunnel's socket, and each poll's receiving and sending, with all others. A switch that holds only backups of committed slices keeps its long polls.
- VXLAN attachments share a socket, and a gateway that waits for CPUs polls no port, so neither has priority at the ingress.
- Nobody but the author has tried to break this.
