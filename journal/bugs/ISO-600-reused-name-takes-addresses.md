# ISO-600: a new slice with a deleted slice's name took its addresses (fixed)

**Found by** a model reviewer of the history, in the manual: "Never give a name to another tenant."

**How it showed.** After `zinnia delete slice acme`, a new `acme` got the former VNI or socket without a release. A former tenant that still sent
to it reached the new slice. This was shown in the reconciler's tests, not with traffic.

**Cause.** A reservation was compared by the slice's name, which no packet or stream client presents.

**Fix.** It is compared by the slice's ID, which every entry already had. A slice still takes back what its own update gave up, and an adopted slice keeps its ID.
The refusal names `zinnia release NAME`. After a restore, an outdated slice used to block that command, and its `apply` could now wait for it. The command therefore
releases the reservations of former slices of the name, and keeps only those of the outdated one.

**Cost.** Deleting a slice and creating it again with the same addresses needs `zinnia release NAME` in between, which waits for its gateways. A VNI's quarantine of 4 s starts at that release.
The lab's `create` event and the tests that reuse a name do so.

**What remains.** Tenant certificates still apply to a name, so the operator must revoke them.

**Tests.** `ReservationsTest.ANewSliceOfTheSameNameNeedsARelease` and `AnOutdatedSliceDoesNotBlockTheReleaseOfAFormerSliceOfItsName` fail without the fix.
The first replaces an expected failure, and `ASliceOfTheSameNameNeedsNoRelease`, which asserted the bug.
