# TST-14: two tests had been weakened after they failed (fixed)

| Test | What had happened | Now |
|---|---|---|
| `LossyBackupOfABusySlice` | df7c80cb cut 5,000 packets/s to 3,333, and its expected failure could skip. | It sends 5,000 packets/s with seeds 4, 6 and 9, which lost 200, 441 and 64 packets, and the expected failure's 7,692 packets/s. None may lose a packet. [MOV-29](MOV-29-random-loss-throttles-a-slice.md#repairs-of-the-log-under-heavy-loss) has the fix. |
| `PermitsMovesAfterABurstHasFilledItsReserve` | 093c65ec and 2a54e056 cut a loop of moves to one move, after which injected packets caused the growth. | The loop of bb23de77 is back. The first move must commit, a later one may abort as documented, and no packet may be lost. The shortened test remains as `ExtendsAFullReserveForAMove`. |

The expected failures of [GW-69](GW-69-filtered-pings-cause-a-takeover.md) and [GW-70](GW-70-concurrent-enqueue-hides-a-drop.md) asserted nothing. Their entries describe the tests that replace them.
