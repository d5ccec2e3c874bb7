# A client's record of contracts, programs and the rebuilt packet path

A model that wrote none of the product tested the changes from 9a067afe to ffe4c7c6 on real processes. The machine had 32 cores and a load of 15 to 150, so no delay here is a measurement of the product.

## The record

```sh
tests/audit/run_feature_audit.py build/bin /tmp/audit --seed 8 --duration-s 45 --cases upgrade programs program_backlogs contracts \
  gateway_pauses shards stream_lanes vxlan_lanes backlogs double_faults updates restores controllers rings one_backup
```

| Build | Runs | Packets | Faults | Committed moves | Splits and merges | Exempt losses | Violations |
|---|---|---|---|---|---|---|---|
| ffe4c7c6, with the profile-optimized switch: the cases above | 15 | 2,157,280 | 212 | 342 | 51 | 7,992 | 0 |
| ffe4c7c6: `upgrade`, `standbys`, `flood`, `vxlan_overload`, `automatic_scaling`, `site_diversity` | 6 | 417,831 | 46 | 62 | 15 | 4,855 | 0 |
| ad172e0f: `gateway_pauses` | 3 | 450,220 | 77 | 88 | 0 | 0 | 0 |
| dff97c00 and b0b5048d, also `site_loss`, `remote_replicas` and `detours` | 14 | 1,696,905 | 144 | 267 | 34 | 20,802 | 0 |
| b0b5048d: `gateway_pauses` | 2 | 258,143 | 42 | | 0 | 0 | **3,906 lost** (GW-1853) |

The exempt losses are those of gateways' crashes, takeovers and evictions, 68 counted drops under overload, and 12,414 packets in two losses of a site. Each `upgrade` starts from the programs of 0.3.1.

| [Promise](../docs/guarantees.md) | How it was checked | Result on ffe4c7c6 |
|---|---|---|
| P1: a host's loss, pause or partition loses nothing | Every packet, each flow's translation, and the final tables | Holds. |
| P2: a move loses, duplicates and reorders nothing | The same, with faults in each phase and backlogs of about 40 MB | Holds. |
| P3: one writer; traffic continues without controllers | One primary per term, and faults of hosts while the controllers are paused | Holds. |
| P4: no packet enters another slice | Tenants with equal addresses mark each packet. | Holds in the record. RST-15 is an exception. |
| P5: a move commits or aborts | Every operation ends, and keeps its outcome. | Holds. |
| A gateway's crash duplicates nothing and loses no flow | Exemptions only in that fault's window | Holds. |
| A paused gateway process loses nothing | `gateway_pauses`, which lost 502 packets before the wait existed | Holds. |
| A stopped cluster starts by itself | One run with a program and a contract | Holds. |

Three cases are new. In `programs` and `program_backlogs`, one program encodes each frame with its number in its flow: in place, with a trailer, with a tag or as a new frame. A second decodes it.
As a control, an update that discarded only the decoder's map made the case fail.

The audit's tables are small, so a separate run used a program with 400,000 entries. It checked the counter in each of 1,299,000 packets through 8 moves, 4 failovers and 4 replacements, and found no error. The copy thread ran for 14 to 36 ms in each move.

**Not covered.** The audit sends a few thousand packets/s, so it hardly reaches the batching of a busy switch. No committed rate was measured on a full link or a full thread. Floating addresses and TAP devices had no paused gateway. The audit on separate machines did not run.

## Findings

| ID | Reproduction | State |
|---|---|---|
| GW-1853 | Stop a gateway with a standby for 0.4 to 2.2 s. After 4 of 42 pauses, packets from the whole pause were lost. One log shows the takeover 20 ms after the resume. | Fixed. None of 94 later pauses lost a packet. |
| FN-1850 | Open 2,000 NAT flows on 0.3.1, upgrade cold, open 2,000, finalize, lose the state again, and open 2,000. Of those, 149 got ports of the first flows, and none with 0.3.1 throughout. | Fixed; `test_cold_start.py` |
| RST-15 | Roll all controllers' disks back to before a deletion, and restart every process, without `--data-directory`. The deleted socket opens. | Open, and wider than in 0.3.1; `test_cold_start.py` |
| [ISO-1851](bugs/ISO-1851-tenant-raises-its-reservation.md) | A tenant reorders its vswitches, and triples its reservation on a link between sites. | Fixed |
| ISO-1852 | In a slice of 10 Mbit/s, two programs that return and multiply frames kept 2.8 Gbit/s circulating from 50 frames. | Added bytes are now limited. Circulation without growth, about 580,000 packets/s each way, is open. |
| MOV-1700 | In virtual time, one backlogged sender that stalls for up to 50 ms keeps 120 to 170 ms of queue in a deep buffer. 9a067afe kept 115 to 125. | Added to the known issue |

After a restore, `zinnia get capacity` shows the backup's contracts, not the running ones, until the slice is applied. `zinnia program entries` refuses a program that has changed since the backup.

These showed nothing: the manual's example; about 45 unusual or faulty sources, objects, captures and slice files; endless loops; 512,000 entries of 320 bytes; 60,000 `entries`; per-CPU arrays and timeouts through splits and merges;
a restore between two versions of a program; programs and contracts at level 4; a tenant's changes of a contract; bad `site_links`; and 20 paths with the role `metrics`.

## Changed tests

The review covers every existing test that was changed or removed. The others are as strict as before, or test code that is gone.

| Less strict | Assessment |
|---|---|
| `test_rebuild_from_three_old_disks_reopens_no_deleted_socket_...` gives its gateway a data directory. Three `OutdatedStoreTest` cases of unverified rebuilds and the expected failure of RST-15 are gone, and the test that ports stay closed is inverted. | The default lost a protection. The known issue and an expected failure are back. |
| `EmptyRestartTest.RepliesFromBeforeRepeatedLossesReachNobody`, and the refusals of merges and updates in `NatStateLossTest`, became tests of claims. | Stricter at level 5. Level 4 lost them, which hid FN-1850. Its merges and updates after a loss have no test. |
| `RepeatedLossesNeverLeaveTheNatWithoutPorts` is gone. | Its successor expects no port after three losses. The changelog states that trade-off. |
| `RenamedNatTest`'s expected failure for a 33rd pool entry now expects the loss of the mappings. | The leak is closed, and the loss is accepted. |
| `QueueReducesTheWindowAndAStalledReceiverDoesNot` changes its queue gradually. | The former test fails: on a delay that rises in steps, the window reaches 25 MB against a limit of 4.3. No simulated link showed such growth: in twelve combinations of rate, stalls and drift, the median queue was 0.5 to 1.9 times that of 9a067afe. |
| `FrameDispatcherTest` accepts any first group of under 32 slices, instead of 32 to 99. | Intended. The bound on the number of polls remains. |
| `FirstRebuildWhatTheNextVSwitchLacks` reads the next offset instead of the transmitted end. | It also halves the time, and still requires no loss. |
| Four instruction budgets rose by under 2%. The budgets of cache misses of `thin_backup` and `lone_gateway` rose by a third. | The other six instruction budgets fell. |

Three new tests were loosened after their first measurement: a queue from 80 to 120 ms, a move's delay from 300 to 500 ms, and the overflow of a suspended commitment from 0.2 to 0.4.
`contracts.md` called the rate guaranteed, which twenty backlogs refute. It now claims three backlogs and about 0.5 s, as the tests show, and no page bounds the overflow.
