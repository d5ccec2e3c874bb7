# MOV-732: jitter hid the loss of the only backup (fixed)

**Found by** a model tester of the core.

**How it showed.** With `backups: 1`, 70% of loss and 0 to 4 ms of jitter between the replicas, the backup was never replaced, and 101,665 of 162,473 packets were dropped as `queue_full`.

**Cause.** Loss counts against a backup only without a queue. Jitter keeps the smoothed round trip above its minimum, which `RttEstimator::has_queue()` took for one.

**Fix.** A queue that causes loss stays full, whereas under jitter single round trips keep falling to under half of the mean delay. The loss meters assume no queue while such dips recur within 20 ms of a reordering.

**Tried.** Discounting four times the round trip's variation on a path that reorders or whose threads stall, as congestion control does. The variation is also large while a queue builds,
and a primary behind a saturated link then missed a transfer in `InheritedPins.KeepTheInputForASuccessor`.

Dips without the reordering: a short queue often empties and overflows, and the median of primary changes in 24 seeds of `SaturatedLink.ChangesFewPrimaries` rose from 2 to 6.

**Limit.** Jitter that does not reorder still counts as a queue.

**Test.** `TwoWayLossToTheOnlyBackup.WithJitterReplacesItToo` fails in all three seeds without the fix.
