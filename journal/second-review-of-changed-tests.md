# Second review of changed tests and promises

A model reviewer who wrote none of the changes read the diff from a5a48f8 to be0d457, under the rule of the
[first review](review-of-changed-tests.md). A verdict comes from reading unless it names a run. Runs used a build from about de693ad, on a loaded machine.

## Weaker tests

| Test | Verdict | Repair |
|---|---|---|
| `FollowerOverItsCapacityKeepsTheLogForASlowBackup` | Its WAN became 10% faster after FN-15's larger log failed `liveness`. The original had no margin, but it was not wrong: a stall behind a lagging backup is the open MOV-12. No mutation shows that it still detects MOV-22. | Also run 2.5 MB/s, with no loss and `liveness` as an expected failure. Add the mutation. |
| GW-20 | The original was skipped if the bug did not show. Its replacement reads one address's lifetimes and kills no gateway, so it does not test the expiry of W11. | Also kill a gateway with four addresses, and require that all expire together. |
| `test_the_release_waits_for_a_resolution_of_over_ten_seconds` | `mcast_solicit` fell from 600 to 15. If the commands take 5 s, the kernel discards the frame first, and the former 10 s timeout passes too. | Keep 600. Assert the refusal after 12 s, and then enable ARP. |
| `CommitTest.NoPacketIsReleased...`, `PacketsThatChangeNoEntry...` | They needed a change, because `packets_in` now counts at the commit. But any log record ends the new wait, and a nonzero `lag_before` from the warm-up may never be exceeded. 12 of 12 runs passed. | Wait for a lag of zero before the pause. |
| `SetOfTwoResumesWheneverTheControllersAreLost` | It is new, but de693ad changed its step from 1 to 3 ms. It can now miss a window of 1 or 2 ms. | Restore 1 ms, with one test per offset if the duration matters. |

## Two earlier changes

**`EarlyReleaseTest` is as strict as at 7ed4113.** Both assertions, the scenario and the seed are the same, and the skip is gone. It repeats only a
stopped warm-up, which precedes the scenario's events, and never a completed run that missed the mutant. The tests of the unmodified switch do not use this loop.

**d318856 replaced a wrong test:** according to its journal entry, the original failed 1 of 60 seeds with no move. Taken alone, it is slightly less sensitive, because
a second control run can only shrink the bursts. Later commits removed the added queue room and added `P2.backlog_by_moves`, so the present test is accepted.
That check now does the detecting. Of seeds 1 to 20, `stall_after_handoff` (300 ms) failed it in 12 and `P2.loss_by_moves` in none; the product failed none.

## Accepted changes

| Test | Reason |
|---|---|
| `follow_past_term.mutation` | The mutant is the same. In a run, the new scenario detected it and `ConstrainedElection` did not. Why that one stopped detecting it is unknown. |
| `LargeCopyCostsAnotherSliceNoPacket` | With one backup, uncommitted packets wait for the copy (G14). The limits are the same. In a run, its new mutant lost 4,580 packets. |
| `build_backlog` | It measures the link's rate for longer. The limits and the required queue sizes are the same. |
| `SitesAboveTheRateShareIt` | Packets are charged at arrival, and 10 + 400 × 2.12 s is 858. The tolerance is the same. |
| `EstablishedPacketsWriteNothing`, `APortIsHeldAfterItsLastSession` | A deadline that needs no write for 5 s contradicts F1's 0.14 s. The second test is stricter. |
| `InputIsUnprotectedIfItsSenderIsReplaced...` | It required GW-36's cause. `IngressBacklogTest` covers the handoff and the loss of the primary. |
| `TraceTest` | It required an answer without a gateway. It still reaches the lookup in both views of the slice. |
| `GatewayThatRestartedAfterTheBackup...`, `UpgradeTest` | They required an unconfirmed address to open. They now assert closed ports, and make the former checks after `apply`. |
| RST-21 | Three strict tests of records replace one that passed either way. Corruption of another key in a running member has no expected failure now. |
| RST-23, SEC-14 | The assertions are the same. The first waits for a collection. The second has three timeouts of 60 s instead of one; no promise bounds the join. |
| The other former expected failures | Ordinary tests with the same or more assertions |
| Added seeds, the meter of `drain-large-tenants`, the floating tests' default failure timeout, the gateway fuzzer | Stricter. `bugs/TST-7-loosened-tests.md` still lists the meter and the timeout as not restored. |
| `BlockedEgressTest` | e9ba5ae removed its added flow limit, so it is as before. |
| `FrameDispatcherTest`, the audit's layout, other fixtures | No assertion is weaker. No Spin model changed. |

## New tests

None asserts nothing. Those of GW-23 and ISO-18 assert through a wait that fails unless the bug shows. These depend on wall-clock speed:

| Test | On a slow machine | Repair |
|---|---|---|
| `test_the_rate_of_a_slice_sums_its_parallel_vswitches` | Fails below two browser calls per second, since it sends one packet per vswitch and call | Send a batch per call. |
| `test_the_tenant_replaces_a_connection_that_died_with_a_closed_window` | Can fail: it is now an ordinary test, with one check after 6 s | Poll, for less than the kernel's own probes take. |
| `test_replaced_process_stays_replaced_after_a_restore` | Passes without the fix if the process has not reconnected within 4 s | Wait for a second refusal in its log. |
| `test_idle_sockets_are_evicted_and_lock_out_no_client` | Passes without the fix once the handshake timeout of 10 s has closed the socket | Assert that the oldest socket within the limit is still open. |

OPS-44's remainder, ISO-5's bind mounts and GW-12's remainder have no expected failure. That of GW-19 runs only without `CAP_NET_ADMIN`.

## Narrowed promises

These sentences document a behavior instead of fixing it. Each needs a fix, or a known issue with an expected failure.

| Promise | New exception | Test |
|---|---|---|
| F1 | A changed timeout applies from an entry's next refresh, so an entry can expire before a raised timeout. | None |
| B7, S1 | A VNI may be reassigned only after the remote endpoint has emptied its ARP queue (ISO-18). | Expected failure |
| W14 | Bind mounts of a socket directory are not detected (ISO-5). | None |
| W24 | Without `CAP_NET_ADMIN`, a dead client's probes can be 120 s apart (GW-19). | Conditional |
| C18 | After a rebuild, a member with an older minor version of etcd cannot join. | None |

These are costs of fixes, and belong in the changelog:

| Promise | Cost |
|---|---|
| W5 | A standby that missed a change needs a controller to take over. |
| W4 | A full queue can abort an attachment's move. |
| F33 | Sites with different delays each get a burst; no test bounds their sum. `limits.memory_bytes` holds a third as many buckets behind a router or vswitch. |
| F7, F11, F24 | An `allow` rule with a protocol matches router advertisements only with a link-local source. Long rule names show as an index. `limits.memory_bytes` shortens the mapping log. |
| C2, C8, M10 | `stale=true` gives 503 until the store is loaded. Flows, mappings and traces need a majority of the vswitch. |
| O15, S6 | After a restore, a restarted or drained gateway opens no port, and the tenant cannot apply, until an operator does. A tenant's settings have a memory limit. |
| O21, W25 | A rolling restart also waits for the store's problems to clear. A socket path may contain no symbolic link. |

## Repairs

"Fails before" means that the test failed with the programs of a5a48f8. Runs used a loaded machine.

| Test | Repair | Runs |
|---|---|---|
| `test_the_rate_of_a_slice_sums...` | It sends 20 packets per vswitch and browser call. | 5 of 5 passed; fails before |
| `...died_with_a_closed_window` | It polls for 20 s. The kernel's own probes take over a minute. | 5 of 5 passed; fails before |
| `CommitTest` | It waits for a lag of zero before the pause, and for a nonzero one after it. | 5 of 5 passed |
| `test_replaced_process...` | It waits until the former process logs that it closed its connection to a restored controller. | 4 of 4 passed; fails before |
| `test_idle_sockets...` | The oldest socket within the limit must be open. If the handshake timeout has closed it, the attempt is repeated, for up to 60 s. | 5 of 5 passed; fails before |
| `test_the_release_waits_for_a_resolution...` | `mcast_solicit` is 600. It asserts the refusal after 12 s, and then enables ARP, so the queued frame may arrive before the release. | 5 of 5 passed; fails before |
| `test_the_floating_addresses_of_a_killed_gateway_expire_together` | New, for GW-20: four addresses expire within 0.5 s of each other, in one of four attempts. Each attempt has a new cluster, because a first version that killed the successor next passed without the fix. | 8 of 8 passed; fails before (16 of 16 attempts) |
| `FollowerOverItsCapacity...` | It runs the original 2.5 MB/s again. That rate failed `liveness` when the repair began, and passes now, presumably because d81add7 shrank the log. It still has little margin. The mutation `trim_log_over_capacity` restores MOV-22. | Passes (deterministic); the mutant fails |
