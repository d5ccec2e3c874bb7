# GW-34: after the upgrade, a working slice lost its standby

**Found by** a model tester of the changes to gateways. The fix of ISO-10 had caused it.

**Symptom.** Two stored slices had one VNI and remote IP address on different gateways of a site. After a drain and an uncordon the
standby did not return, and a crash of the active gateway stopped the slice.

**Cause.** A new member was checked against the whole site, although that conflict exists without it.

**Fix.** In the active gateway's site, only the claims on a standby's machine exclude it. `status` still names the conflict.

**Cost.** None known.

**Test.** `ClaimsTest.AStoredConflictInTheSiteCostsNoStandby`.
