# FN-44: a raised timeout does not extend idle entries

**Found by** a model tester of tenant functions, as a lead.

**How it showed.** An entry that was idle when its timeout rose from 10 to 100 s was gone after 20 s, as in 0.2.0 (read in its source).

**Cause.** An entry stores only its deadline, which has the timeout of its last packet.

The manual of 0.2.0 does not say when a changed timeout applies. It does say that an entry never expires before its idle timeout, so this counts as a bug.

**Failed attempt.** Each replica shifted a meter's deadlines by the difference when it installed the configuration. The test's entry survived.
But in a unit test, a learner that applied snapshot chunks from after the change before the configuration shifted them twice, and its digest
differed from the primary's. The scan also stopped the packet thread, and so every other slice of the switch: 3 ms of CPU time for 1,000,000
entries and 37 ms for 10,000,000 (one run), against a failure timeout of 10 ms. A function may have 100,000,000.

**Rejected on paper.** A gradual shift by the primary replicates the whole table, a load like the one that lost packets in [FN-15](FN-15-late-expiry.md)'s first
attempt. A successor could also not tell which deadlines were already shifted.

**Fix.** No entry is rewritten. The primary records the raise in a table: its time, the latest deadline that the former timeout can have produced, and the difference. An entry whose stored deadline has passed
is checked against the raises of its own timeout before a lookup or the sweep expires it. The record names the configuration's version, so a successor writes it only if it is missing.
A bucket transfer copies the extended deadline, and its target subtracts its own extension; the first version added that too, which `ShardEquivalenceTest` showed. The tables need feature level 4.

Pausing a function's expiry for the difference was rejected on paper: raising a firewall's TCP timeout by a day would keep its UDP entries open for a day.

**Cost.** One indirect call for each entry that expires, not measured. A backend's `flow_count` omits an extended flow from its former deadline until its next packet.

**Test.** `RaisedTimeoutTest.*` covers the four functions, and replaces the expected failure.
Two tests in `test_nat_requirements.py` relied on the bug: they raised a timeout so that only a refresh would change the deadline. They now lower it, with the same packets and assertions.
