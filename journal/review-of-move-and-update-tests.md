# Review of the tests of moves and updates

An independent review of the tests that changed with link drains, the capacity proof, local repairs and RST-58, against 558fa266.

## Changed tests

The verdicts come from reading each change, unless they name a run.

| Test | Verdict |
|---|---|
| `Gateway.SourceSendsItsBacklogThatTheTargetCannotFetch` | Accepted. It forbids a commit for the whole pause, of which the former second covered a part. The handoff must still precede the pause's end by 150 ms, so the interval is never empty. The commit's deadline is at most 150 ms later, and still within the cut. |
| `LossyBackupOfABusySlice` (TST-14) | Stricter. It has the original rate with the three seeds that failed, and the higher rate can no longer skip. Only the lighter workload is gone. |
| `PermitsMovesAfterABurstHasFilledItsReserve` (TST-14) | Stricter than in 558fa266. It has the original burst and loop, and checks for loss after each move. Unlike the original, it accepts a clean abort from the second move on, whose reason it does not check. |
| `RepairProgress.TakesALocalBackup...` | The former expected failure's workload and assertion, now satisfied by a local backup. The return to two sites is required, but not within the 5 s. |
| `RepairProgress.CopyDoesNotYield...` | As strict. `protected` excludes the local backup that its former check would now accept. |
| `test_inserting_and_removing_a_vswitch` | Stricter: no loss. Its check of `link_reset` was exposed to MOV-63. |
| `LinkClosure` | The same workload and assertions, in a split fixture. |
| `WitnessTest.NeighborsOfAnUncommitted...`, `Survivor` | As strict. `allows_packet_loss` keeps the update's commit inside the fault. |
| `PartialViewTest.SilentConnection...` | As strict. A record that alternates still raises the count. |
| `PeerMonitorTest.ProofRequest...` | Accepted. The proof and the suspicion are asserted as before. A survey repeats its request, and needs no wake-up. |
| `PlacementTest.ManyVSwitches...`, `move_cost_benchmark` | The same counts as the removed helper's. The benchmark only lifts a limit and disables a self-check. |
| The RST-16 test, `KeepsAConnectionWhileALongHelloArrives` | The former expected failures' conditions, now required. |

REP-2's two reproductions pass on real processes with `--allow-packet-loss`. `WitnessTest` did not replace them as strictly: it has fake switches, no later term and no renamed attachments.
`Survivor.ReplacementOfItsLinksRevivesNoDeposedPrimary` now has both. Both cases fail without REP-2's checks of the committed configuration and the stored term.

## Runs on real processes

The machine was overloaded by other work, and most rows are a single run.

| Run | Result |
|---|---|
| 24 applies that rewire a chain, at 50,000 packets/s of 1,400 bytes | All 386,698 packets arrived. |
| 24 that rewire a ring of three routers | All 40,498 |
| 24 during moves of vswitches | All 27,612, but 11 counted as dropped (MOV-63) |
| 8 with a primary killed within 80 ms | All 49,953. Two got status 503, "only another controller reaches". |
| 8 with the controller killed, and 8 with it paused for 6 s | No loss. Three faults fell inside a request, and one kill paused the traffic for 5.0 s. |
| An update withheld from one end | MOV-60 |
| An attachment changed to a paused gateway | The router's other links did not wait for it. |
| Two gateways' paths over one narrow link | MOV-61 |
| A remote backup killed, and 0.35 to 1.5 s later its site killed or the primary's site paused | All 20,000 flows and every packet remained. |
| The same with the primary's site killed within 0.6 s | The vswitch had no replica left, and stayed `unavailable`. |

Scenarios of `scenarios/ci` on two shared cores, before MOV-61's fix. No move aborted. One run each cannot separate the proof's cost from the noise.

| Scenario | Moves | Median duration | With 558fa266 |
|---|---|---|---|
| `move-storm` | 95 | 0.63 s | 0.48 s |
| `drain` | 12 | 0.15 s | 0.12 s |
| `peak-drain` | 32 | 0.21 s | 0.43 s |
| `wan-drain` | 5 | 0.64 s | 0.74 s |
| `wan-move` | 3 | 1.33 s | 1.07 s |
| `gateway-drain` | 33 | 0.19 s | 0.13 s |
| `update-storm` | 300 | 0.18 s | 0.20 s |
