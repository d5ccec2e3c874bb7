# GW-1000, GW-1003: a regression and a gap in the fix of GW-921

**Found by** a model tester of [that fix](GW-921-crash-forgets-the-mss.md).

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| GW-1000 | A TCP Fast Open SYN with 1,000 bytes became two SYNs, and no such connection passed a firewall. | The tenant's SYN precedes the peer's, so its unused slot passed for that of an older connection. | A SYN is never split, and lowers no entry. |
| GW-1003 | A connection that was idle during a crash and a later restart in place stalled. | Any restored state counted as complete. | A restart in place keeps which slots are used. |

**Cost.** Up to 512 bytes of saved state for each VXLAN port. Release 0.3.0 ignores them.

**Tests.** `OffloadTest.ASynWithDataIsNotSplit` and `LearnedMss.ARestartInPlaceStillRecognizesAConnectionThatIsOlderThanThePort`. Only the tester's scripts ran without the fixes.
