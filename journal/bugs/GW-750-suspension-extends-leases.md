# GW-750: a suspension of the machine extended its leases

**Found by** a model reviewer of the journal (J36), from the source.

**Symptom (inferred).** A gateway whose machine was suspended would resume with its lease still valid, and could send or announce after its takeover or eviction.

**Cause.** `read_clock()` and the timer of `SendFence` used `CLOCK_MONOTONIC`, which stops during a suspension.

**Fix.** Both use `CLOCK_BOOTTIME`, so every lease of every program counts that time. A restart in place still passes the stream clocks relative to `CLOCK_MONOTONIC`,
so they do not jump between releases on a machine that was once suspended. A model tester read that the first version omitted the end of a VNI's flush and the
neighbors' ages; `SavedTimes.AFlushAndTheNeighborsFollowTheClock` covers those.

**What no fix can cover.** A hypervisor that stops all of a guest's clocks during a pause leaves the guest no evidence of it. Between its last check of the lease and its send,
such a guest executes the same instructions with the same inputs as one that was never paused. The kernel also does not count a suspension towards an address's lifetime of 2 s.

**Cost.** None measured.

**Test.** `SendFenceTest.ASuspensionOfTheMachineCountsTowardsTheDeadline` advances `CLOCK_BOOTTIME` alone with a time namespace. No real machine was suspended.
