# OPS-66: the dashboard did not mark a gap between two events

**State.** Fixed.

**Found by.** A model tester's lead, reproduced in Chromium.

**Symptom.** After a rebuild of the store and a reload of the page, only the oldest end of the events had a gap row.

**Cause.** A reply had one flag, `incomplete`, but a controller keeps its events from before a reload of the store.

**Fix.** `EventList.gap_indexes` names the events that a gap follows.

**Cost.** None.

**Test.** `test_a_reloaded_page_shows_the_gap_of_a_store_rebuild`, and `EventLogTest`.
