# MOV-1605: a move over a long, lossy path never committed

**Symptom.** `lossy-distant-move.yaml` moves a firewall over 150 ms with 2% of loss. All three attempts ended with "the source did not hand off in time".

**Cause.** Some datagram of the log is nearly always being repaired, so the learners lag by a further round trip or two. The barrier's allowance grew by 1/32 of a round trip per attempt, and an attempt took 0.3 s or more.

**Fix.** The allowance is at least one round trip for each 400 ms since the first barrier, up to three. On a short path the former growth is faster, so nothing changes there.
The controller's timeout of 5 s then suffices up to the highest usable RTT.

| Not built | Why |
|---|---|
| Accept a lag that has stopped falling. | It also accepts a learner that stays seconds behind on a saturated link. |
| Allow repairs only after a measured loss. | The learner's log may take another path than the source's own, and the rule needs no such evidence. |

**Cost.** On a long path, a handoff can start while its target lags by up to three round trips. The path's own repairs delay packets as much.

**Test.** `LongPath.MoveOverALossyLinkCommitsAtItsFirstAttempt` took 8.6 and 10.5 s without the fix, that is, until the loss had ended.
