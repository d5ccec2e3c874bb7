# OPS-524: `drops` was too low although it claimed to be complete

**Found by** a model tester of answers. A controller that was cut off during a merge reported 490 of 1,000 drops. A vswitch that returned to a switch after 1,024 others had left it had 1,000 of 1,600.

**Cause.** Any process that answered counted as complete, although it had erased a deleted endpoint. Evicted counters restarted at zero, and the controller keeps the maximum.

**Fix.** Totals are complete only if each endpoint is in the answer or has sent its final counters. Counters carry a generation that rises with each eviction, and generations are summed.

**Cost.** One field in each report, and in the state of a restart in place.

**Test.** `DropRegistry.SumsTheGenerationsOfAnEndpointsCounters`, `DropRegistry.TotalsAreIncompleteWithoutTheFinalCountersOfADeletedEndpoint`. Both use new interfaces, so only the testers' scripts were seen to fail before the fix.
