# TST-1360: short flows hid a meter's missing entry from the lab

**Found by** `SkippedEntryTest.FailsTheScenario/split_beside_moves`, which still failed now and then after [TST-500](TST-500-mutant-without-effect.md)'s fix.

**Wrong guess.** One failed run had refused the only move of the unsharded meter, because a drain had cordoned its target. Without the drains, 6 of about 65 runs on a loaded machine still failed, and that move had committed in the four that were read.

**Cause.** A print in the mutant showed that it did skip the entry. The lab then compared 4,255 or 4,254 entries instead of 4,256, and reported nothing. It required each meter to list as many known flows as the tenant has persistent and idle ones, but counted the latest 128 short flows towards that. A lost entry that the flow recreates with too few packets was always seen. That these runs recreated it from the server's side, under a reversed key that the lab does not know, is inferred.

**Fix.** Only persistent and idle flows count. The mutant's run of that scenario also omits the drains, so that the move is never refused; `ScenarioTest` still runs the whole file.

**Cost.** None for the product. A lost entry of a short flow that has ended still goes unseen.

**Tests.** The mutation test passed 60 of 60 runs at a load of about 125. In one, the missing entry was the only violation. `EngineTest.StrictFirewallDeniesOnlyWhatItMustAndCountsTheSameTotals` checks which flows are permanent.
