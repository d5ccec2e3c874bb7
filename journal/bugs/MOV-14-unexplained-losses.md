# MOV-14: losses that were never explained (one of five explained)

**Found by** [the simulator](../simulator-findings-v2.md), [the audit](../audit.md) and the runs on [separate machines](../separate-machines.md).

## Seed 809: explained, and fixed by 1450364

It replays on c1467bb, as do seeds 394, 213 and 425, but not on 1312b71. One switch crashed with the primary of v0, during a handoff of v1.
The successor of v0 asked the new primary of v1 for its input. That primary had a hole there which it had not filled yet, and answered that it lacked the bytes. Eight packets were lost.

This is the cause of seeds 213 and 425. A build of c1467bb that withheld only those answers, six in all, passed the seed. Since 1450364 an answer says whether it is final.

## Still unexplained

| Case | Attempt |
|---|---|
| `--standbys` seeds 167 and 273 | Both pass on 223c71d and on its parent e6cebc3, as do seeds 1 to 400 on that parent. The failing build was not found. The inferred cause remains the committed offset that a move's target inherits since 223c71d. |
| One meter count in `SplitBrainTest` | Not replayed: it ran on real processes at a load average of 450. |
| One of 2,060 vswitches unprotected | Not replayed: it ran on 64 machines. Three primaries changed per second then, so a repair in progress is a possible cause. |

## No test is possible

On d220e8f3, `--standbys` seeds 1 to 400 passed again, with 40,786 moves. An expected-failure test needs a case that fails, and no known build has one.
The checks that reported the cases still run in CI: the simulator's `P2.early_overflow`, and the meter's in `SplitBrainTest`.
