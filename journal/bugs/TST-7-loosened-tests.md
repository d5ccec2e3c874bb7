# TST-7: tests that were loosened after failures

**Found by** a review of the tests' history.

| Test | State |
|---|---|
| Function faults had a failure timeout of 1,000 ms | They now also run with the default. Only the name of the faulting switch is then left open. 16 of 16 runs passed on a loaded machine. |
| Any `Partition.*` test could catch `follow_past_term` | `Partition.ConstrainedElection` must. `Partition.QuorumLoss`, the original, does not catch it. |
| The floating-address tests have a failure timeout of 1,000 ms | Restored to the default. |
| `drain-large-tenants` has no meter | Restored. Reading its 6 million entries takes about 6 minutes. It passed once, on efbd308. |
| `--compare-moves` misses stalls of 100 ms | The original was wrong, and [a review](../second-review-of-changed-tests.md) accepted the present test. `QueuesOnlyWhatArrivesInOneRoundTripPlusThreeMilliseconds` covers such stalls. |
| The audit isolates a site for only 20 s | That schedule needs separate machines, and is unchanged. The case ran on one machine, as below. |

## An isolation of 250 s

The audit's client and unchanged checker ran once against the programs of 06e0639, in network namespaces. Four of eight hosts and one of three controllers were
cut off for 250 s. Meanwhile one host crashed inside that site, and three outside it. Two of three tenants crossed the cut, each at 1,000 packets/s.

All 773,127 packets arrived, with 359 committed moves and no finding, `delayed` included. The worst delay was 250.9 s.
The links had no added delay or rate limit, so this does not show that [run 9's placement](../audit.md) would now pass on separate machines.

`SiteIsolation.BacklogArrivesWithinTwoSecondsOfTheReturn` simulates 250 s, two crashes and four crossings of a WAN with a round trip of 20 ms and no rate limit.
Its backlog has the audit's 35 MB, but in one direction and in longer packets. It requires no loss, and passed with 11 of 11 seeds.
