# Measuring RTTs before the first placement

**Problem.** Switches measured only the peers of their slices. For a cluster's first slice every site was infinitely
far, so names decided: in `nearest-backups.yaml` the backups went to a site 40 ms away instead of 3 ms, and the median
delay was 44 ms.

| Option | Why not |
|---|---|
| A default or an estimate for unmeasured pairs | With no measurement at all, it cannot tell two sites apart |
| The RTTs of the control connections | They give distances to the controllers only |
| Place anywhere, and correct later | The near site is never measured, and traffic pays meanwhile |
| An unauthenticated echo | It would be the only datagram that a switch answers without a key |

**Decision.** A controller gives one switch of each site a random ID and secret, which they treat as a slice without
endpoints for 2 s. Nothing is stored, and the tunnel format is unchanged. Each controller probes each unmeasured pair,
at most 1,000 pairs a second. A new slice that needs another site waits for a first result, up to 2 s. Repairs never wait.

**Result.** One run on a loaded machine: a median of 8.4 ms, and a worst delay of 39 ms.
