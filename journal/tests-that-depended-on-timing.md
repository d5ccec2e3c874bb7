# Simulation tests that depended on one run's timing

Unrelated changes made each of these fail. No limit was changed.

| Test | Cause | Change |
|---|---|---|
| `LastingBacklog.*` | They offer the rate that the link delivered in 3 s. A retransmission at either end shifts that count by hundreds of packets. One run measured 1,521 packets/s on a link of 1,628, so the moves built no backlog. | They measure for 15 s, which gave 1,615 to 1,628 in three seeds. A median of 200 ms samples was worse: those range from 670 to 2,345. |
| `follow_every_handoff_sender.mutation` | The mutant's catch-up takes 1.5 to 3.6 s, depending on the seed, and the limit is 3 s. The product needs 0.5 to 1.2 s. | Five seeds, each also with a WAN delay of 40 ms. The mutant exceeded the limit in seven of the ten runs. |
| `follow_past_term.mutation` | `Partition.ConstrainedElection` stopped detecting it, in twelve seeds. The reason was not traced. | `Partition.BackupRefusesThePrimaryOfAPastTerm` scripts the case. |
