# MOV-35: simulator seeds failed with routers and site diversity (traced)

**Found by** `zinnia-simulator --routers --site-diversity --keep-going` at efbd308: 8 of the first 2,700 seeds, in 254,310 moves.

| Seeds | Violation | Cause |
|---|---|---|
| 162, 1378 | `StateLost` without a double fault | The checker was wrong. Both machines with the last records had crashed, but one was a former member of an unfinished move, which it did not count. |
| 333, 1871 | No convergence | [MOV-37](MOV-37-ring-pins-itself.md) |
| 113, 1977, 2216 | Lost packets after long partitions | MOV-25, by inference from their faults |
| 251 | `StateLost` after two crashes 5.02 s apart | A repair over a saturated link took over 5 s, which is MOV-9. The checker rightly calls the second crash a single fault. |

**Fix of the checker.** It counts a move's former members until the move commits.

**Test.** `Checkers.CountTheLossOfAMovesSourceOnlyUntilTheMoveCommits`. It also shows that the source's crash excuses nothing after the commit.
