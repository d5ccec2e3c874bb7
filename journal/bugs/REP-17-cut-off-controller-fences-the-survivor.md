# REP-17: a controller that cannot reach the survivor fences it again and again

**Found by** a model tester of the fixes of recoveries and repairs.

**How it showed.** With `backups: 1`, one controller had lost its connection to the primary. After a cut of the primary's or the backup's tunnels, it fenced about every 0.5 s, and 4 or 6 of 6 slices delivered nothing for 30 s. For the cut of the primary this was a regression: 7ed4113 recovered in about 3 s.

**Cause.** Without the survivor's reports, the controller predicted the other member as the survivor and fenced. Another controller named the primary again. Each fence ended the copy before it could succeed or count as failed. The fix of REP-9 had missed this decision.

**Fix.** A controller that does not reach the survivor leaves its replacement to one that reaches both the survivor and the successor. It also leaves a repair alone whose members another controller reaches, until the survivor has used up its attempts.

**Rejected, by reasoning.** Deferring whenever any controller reaches the survivor: one that reaches nothing else would block the recovery. Deferring the first fence too: the published connections of a controller that failed together with the primary would delay every such recovery.

**Cost.** If a controller fails together with a survivor, the next recovery waits until that controller is no longer listed as live. The cut-off controller may still raise the first fence, which can cost one copy.

**Test.** `PartialViewTest.SurvivorThatAnotherControllerReachesIsNotFenced` fails without the fix for each of the three controllers.

**On real processes,** on an overloaded machine, all six slices resumed in 4.0 to 4.7 s after the cut of the primary (3 runs). After the cut of the backup, with slow copies, they took 7.5 to 13.1 s (8 runs), and 7.9 and 8.3 s with every controller connected. Logs explain part of the difference: the cut-off controller sometimes names the cut-off backup first, which cost 0.5 and 2.3 s. The slowest run had 31 fences, none by the cut-off controller; its logs were not kept.
