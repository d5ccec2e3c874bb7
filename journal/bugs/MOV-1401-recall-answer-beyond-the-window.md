# MOV-1401: MOV-924 remains behind about 2 MB of egress (open)

**Found by** a model tester of [MOV-924](MOV-924-cancelled-drain-holds-ingress.md)'s second fix. With 1,700 or 2,000 undelivered frames of 1,400 bytes, a failed update held the client's frames until it read again. With up to 1,200 it held none. Nothing was lost.

**Cause, inferred from that threshold.** The gateway searches only the egress that it has received, and the stream's window keeps the answer at the vswitch.

**No fix was built.** The tester proposed that the link report no receiver backlog while a cancelled recall is pending.

**Test.** `CancelledDrainTest.KnownBugAnAnswerBeyondTheWindowHoldsTheFrames` is an expected failure.
