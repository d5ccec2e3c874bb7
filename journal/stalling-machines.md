# The controller learns of a stalling machine

**Problem.** A switch that keeps stalling [loses its primaries](bugs/MOV-1630-one-machine-raises-every-timeout.md) by itself. No controller knew, so `zinnia status` showed nothing, and repairs, returns and the balance of primaries filled the machine again.

| Option | Result |
|---|---|
| Count wrong suspicions at the controller | Stalls raise the failure timeout until there are none. |
| Cordon the machine in the store | An operator could not tell that cordon from their own, and a drain would be refused if it needed the capacity. |
| **Each switch reports the measure that its own transfers use** | Chosen. Nothing is stored, and a new controller knows it after one load report. |

A switch is stalling from 8 least failure timeouts on, which takes four stalls in a row, and steady again at 1: about 17 s after pauses of 200 ms. It reports zero unless its stalls are four times those of half
of its peers, so contention that all share is no problem of one machine. One stalling switch marks its machine, because an empty switch measures little.

New slices, repairs and drains take such a machine last. Every other plan treats it as cordoned. An explicit `zinnia move` is obeyed. Gateways are only reported.

## Not built

| Step | Why not |
|---|---|
| A quantile of a path's stalls in place of their maximum | Its aim was timeouts under 15 ms. At the six losses of a traced `peak-crash` they were 10 to 16 ms, and the longest outage 30 ms. The remaining fault is the opposite one: wrong suspicions at the least timeout, which a quantile would prolong. |
| Ordering the backups by projected load, so that an election spreads the roles | In that run each loss's 8 to 32 elections went to 4 to 6 switches, and [the balance](primary-balance.md) follows within seconds. The order would have to override the choice of the faster backup, which every commit gains from. |

The outages of 63 and 346 ms in [primary-balance.md](primary-balance.md) came in runs whose CPUs waited for their host for 137 and 74 s. The quiet run had 31 ms.
