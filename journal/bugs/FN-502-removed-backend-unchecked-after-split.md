# FN-502: a split ends the checks of a removed backend

**Found by** a model tester of shards.

**How it showed.** 4 of 12 removed backends got no check after a split, and kept their flows when they failed.

**Cause.** The target erased the imported record, because neither it nor the source had had flows, and it did not yet send the checks.

**Fix.** Every shard keeps an unused record while a sibling publishes that it has had flows. An imported removed backend counts as used, because a new shard may lack that sibling's report.

**What failed.** The test's first version failed in its set-up, with and without the fix: no timer had created the record before the removal.

**Cost.** A backend that is removed during a transfer may be listed as draining until `drain_timeout_s` although it has no flows (inferred).

**Test.** `SurvivingStateTest.ARemovedBackendIsCheckedAfterASplit` fails without the fix.
