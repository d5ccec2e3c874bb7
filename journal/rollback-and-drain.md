# A rollback and a drain of its source

## Problem

In the [audit](audit.md), a whole-slice move was cancelled after one vswitch had committed, while a
drain had cordoned the source. The rollback was refused, and the slice stayed half moved, against P5.

## Options

| Option | Verdict |
|---|---|
| Finish the move instead. | Ignores the cancellation, and is impossible if the target has failed. |
| Refuse the cordon while such a move runs. | An operator must be able to cordon a failing machine at any time. |
| Ignore the cordon. | Unsafe by itself: the empty source may already have been reported as safe to stop. |
| **Ignore the cordon, and count an unfinished whole-slice move as a blocker of its sources.** | Chosen. |

The source holds the primary when its move starts, and the operation ends only after its rollbacks, so
one blocker or the other holds throughout. The price is a drain that waits for the slowest vswitch of
such a move, and one more copy if the move fails. `reconciler.*RollbackTest` covers a cordon, a drain and
a consolidation, each with a cancelled and a failed move. All six fail without the change.

## Found on the way

- A rollback looked for later requests by comparing the wall clocks of different controllers. It now
  compares store revisions.
- The first test that lost a whole site found two defects of the forced recovery. It chose switches of
  the lost site that had been silent for under 3.5 s and still counted as connected. With that fixed, it
  insisted on the lost site for ever.
