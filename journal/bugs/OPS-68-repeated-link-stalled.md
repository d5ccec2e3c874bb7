# OPS-68: one stall raised `LinkStalled` repeatedly

**State.** Fixed.

**Found by.** A model tester's lead, reproduced in the fake cluster.

**Symptom.** With one controller's connections silent, three stalled endpoints caused 105 commits instead of 3.

**Cause.** Until its silence timeout, that controller took its last report for current, and cleared what the others
recorded.

**Fix.** A controller changes the stored paths only if the switch has reported since their last change.

**Cost.** A second change may wait up to 1.25 s for the next report.

**Test.** `PartialViewTest.SilentConnectionDoesNotClearARecordedStall`.
