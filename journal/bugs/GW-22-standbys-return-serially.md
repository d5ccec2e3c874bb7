# GW-22: after an uncordon, standbys returned one per store round trip

**Found by** a model tester of client histories, with controllers 60 ms apart.

**Symptom.** With 200 attachments, a crash of the other gateway 5 s after the uncordon stopped 43 to 48 of 100 slices for over 3 s.
A drain at that time failed.

**Cause.** Each new member rewrote the gateway's record to guard its claim, so all those transactions conflicted.

**Fix.** A claim now precedes the membership (ISO-4), so the transaction only requires that the record is unchanged.

**Cost.** None known.

**Test.** `ClaimsTest.AnUncordonRestoresAllStandbysConcurrently`: 9 of 40 in ten round trips without the fix.
