# TST-5: system tests fail now and then

**Found by** CI, which refused a submission, and by repeated runs of all tests at load averages of 70 to 200 on 32 cores.

Besides [TST-1](TST-1-missing-control-figure.md) and [TST-3](TST-3-mutant-warm-up.md), those runs showed:

| Test | Cause | Fix |
|---|---|---|
| The audit of an unrecorded handoff, in 1 of 6 runs | It paused the source during the copy. A snapshot chunk that depends on an uncommitted record then waits for the election, 20 s later. This is inferred from the code. | The copy ends while the controllers are paused, and the source is paused afterwards. 12 of 12 runs passed. |
| `SkippedEntryTest` for `wan-copy-jitter` | Live traffic rewrote the skipped entry during a slow copy, so the mutant lost nothing. It lost the entry in moves of 1 and 3 s, and not in moves of 6 and 13 s. | The mutant also skips the log's writes to that entry. |
| `monitoring.test_events` | The harness started a switch before its killed predecessor had released the address. | It waits for the exit. |
| `test_backend_change` | Its removed backend never answered, so it lost its flow after the documented 10 s in a slow run. | The backend answers. |
| `EtcdStoreTest.AcceptsTheLimitsAndReadsSeveralPages` | A transaction had no outcome within 1.5 s. A slow fsync on the shared disk is inferred. | The C++ store tests keep their data in memory, as the lab does. |

Failed tests of the lab, the controller daemon, the namespaces and every pytest now print the ends of the daemons' and etcd's logs, through
`tests/print_logs.sh`.

**Not fixed.** One run at load averages of 250 to 390 failed in six more tests. Two lost the store's quorum, `MoveStorm` had five handoff
timeouts, and `update-storm` two unrequested moves. The demo showed [FN-30](FN-30-drops-count-twice.md). `floating_address` lost about 1 s of
pings during a move; a stall of a gateway beyond its address's lifetime is a guess.

**Not reproduced, and so not explained:** the stall of `update-storm`'s warm-up. The full `move-storm` was not run under load again.

**Cost.** About 6 s more for the audit's test.
