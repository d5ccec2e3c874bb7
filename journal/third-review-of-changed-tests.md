# Third review of changed tests and promises

A model reviewer who wrote none of the changes read them, under the rule of the [first review](review-of-changed-tests.md). A verdict comes from reading unless it
names a run. Runs used a machine with a load average of about 100. Nobody has reviewed the reviewer's own repairs and tests.

## Changes up to ebb3eb9 that had no review

| Change | Verdict |
|---|---|
| The two [repairs](second-review-of-changed-tests.md#repairs) that retry | Accepted. `test_idle_sockets...` repeats only an inconclusive attempt, and fails at once if the oldest socket is open. GW-20's test would miss a fault that shows in only some attempts, but the original one showed in 16 of 16. |
| `test_the_release_waits_for_a_resolution...` | Accepted. The refusal after 12 s does the detecting, because the queued frame may now arrive. |
| The other five repairs | As strict or stricter. In a run, `trim_log_over_capacity` was detected, and its test passed with 10 further seeds. |
| `replace_partner_without_verdict` | The new mutant is detected. **A gap remains:** the former one, which skips the arbiter's check of the suspect's path, passed all 87 scenarios with `Gateway` in their name. |
| The set-up of test_corruption.py | Accepted. It waits until the corruption has taken effect, and no assertion changed. |
| The MSS of each peer | Stricter: 1,024 exact entries instead of their minimum. It uses the fake host only. |
| MOV-13 and MOV-24, undone | The limits stayed. One expected failure covered two of them, and is now split. |
| FN-3, undone | One removed test covered only the removed mechanism. The survival of flows is an expected failure again, without its variant for a move. |
| FN-15, undone | The later fix reused the expected failure, which checked one phase of the clock and 200 ms. **Repaired:** the test with 30 intervals, IPv6 and 140 ms is back. |
| "1.1K" in the dashboard's test | Accepted. The rounding is at most 5%, against a required ratio of 1.5. |

## Changes from ebb3eb9 to 49d02b3

### Repaired

| Test | Defect | Repair |
|---|---|---|
| RST-21's expected failure | It failed in its first run. The set-up wrote the key again in each attempt, until its revision presumably had two bytes and the corruption made etcd exit. | It writes once, and waits for a later commit. 30 of 30 runs passed. |
| `RedeliveryKnownBug`, `KnownBugCostsPacketsAtAHigherRate` | Both passed with any loss, and ignored duplicates and reordering. | They allow only their bug's loss. |
| GW-59's expected failure | It passed with any loss. | Its author added the kernel's counter of the filter. |
| The tests with a clock offset | One hung: [TST-11](bugs/TST-11-faketime-stops-timers.md). | They bypass one function of libfaketime. |
| `SmallFrameBacklog` | It ignored the checkers. | It requires no violation. |
| `DistantBackups` | Three sites at 380 ms replaced those at 300 ms. | It has both. |

An unchanged test showed a regression of the product: [MOV-44](bugs/MOV-44-closure-blocks-apply-after-restore.md).

### Dependence on the seed

The new and changed scenarios ran with 10 further seeds, and passed, except for these:

| Test | Result |
|---|---|
| `IsProtectedOnlyOnceTheOutputs...` | Its set-up timed out with 2 seeds. After its author shortened the burst, 60 of 60 passed. Accepted: it sends the same packets, and now also requires `degraded`. |
| `DistantBackups.ReplaceAPrimary...`, three sites at 380 ms | **Open.** With 2 seeds, the failover exceeded the 2 s of `liveness`. The limit is unchanged. |
| `FirstRebuildWhatTheNextVSwitchLacks` | **Open.** With 5 of 30 seeds, the next vswitch received nothing until its egress resumed; the cause is untraced. Since 6defe7c the test requires only the first rebuilt bytes. |
| `SaturatedWan` | **Open**, and not run with other seeds. Its author saw a stall of 2.5 s with GW-54's retry timer, which now does not run in the simulator. See MOV-24. |

### Accepted

| Change | Reason |
|---|---|
| `ProtectionTracker` counts a move's former members. | It exempts more, but only after crashes of two machines without protection in between, and only until the move commits. Its test checks both sides. |
| The model's `STANDBY_REMOVAL` | The property is the same. The new rule has a fault of its own, and the former fault is still listed. Its test passed. |
| `Survivor.PrimaryNextToAMovableAttachment...`, `FragmentGrowthTest` | They required an outage, lost state or a discard, and now require none. |
| FN-3, FN-36 and FN-42, undone | Each has an expected failure. That of FN-3 has a queue of 16 MB, because its workload exceeded the former one, and now requires no loss. |
| `AFloodOfThemGetsTheContractedRate` | It no longer allows the debt. The tolerance is the same. |
| The keepalives of the audit's client | No rule of the checker changed. They follow a new requirement on clients, listed below. |
| RST-44 | Its expected failure became a stricter test. The test on processes changes only etcd's version string, so it shows no difference of formats. |
| `EstablishedPacketsWriteNothing` | It covers only old replicas. `ExactExpiryTest` bounds the default's log. |
| `SaturatedLink` | The limit of 12 changes is required. That of dropped datagrams was an expected failure, and remains one only at 5 ms. |
| `ignore_urgent_request` | The mutant is the same, and a new scenario detected it in a run. The former scenario keeps its limits. |
| The leaf-spine tests | They lost an exemption, and use the documented route-map. |
| The takeover after a lost BGP session | The test also removes the route, since the former one required a needless takeover. |
| `test_current_disk_outranks...` | It builds a real abandoned cluster instead of deleting a marker. |
| The other former expected failures, and extracted fixtures | The same or more assertions |

The other new expected failures check their own symptom. Those of RST-46, GW-59 and the lossy backup skip or pass if a race is missed.
`LossyBackupOfABusySlice.CostsNoPacket` was seen to fail without its fix only at a higher rate than it has.

## Narrowed promises

| Document | New exception |
|---|---|
| functions.md | With a replica or a placement of 0.2.0, NAT and load balancer entries expire late. |
| architecture.md | Address resolution and replies to health checks may exceed the burst or a full queue by 128 KiB. A move can extend a queue's reserve by another limit. |
| updates.md | An update that ends a link fails if its copy takes over 8 s. It does not wait for a vswitch without a majority. |
| gateways.md | A TCP client of a movable attachment needs keepalives. A relayed move commits only once the vswitch has taken the source's backlog. Frames that a client discards unread count as `packets_out`. A handover after an underlay fault drops ingress after 2 s. A route-map with too many prepends can cause a loop. |
| controller.md | After a restore, every slice needs an `apply`, and a replaced process can have its name until its replacement connects. |
| store.md | A record of 0.2.0 above 512 KiB gets no checksum from a comparison. A rebuild's generation is "new" instead of "higher". |
| api.md | A scan of flows can give 409 after a move to 0.2.0. Events can be missing at `gap_indexes`. An empty query parameter counts as absent. |
| monitoring.md | A replica omits the gauges of a vswitch whose primary it does not hear. |
| security.md | A tenant can add only a limited number of links. During a replacement, `pki revoke` with the old authority fails if the new one's directory has moved. |
