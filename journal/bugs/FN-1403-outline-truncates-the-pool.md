# FN-1403: after a restore, a renamed NAT is matched by part of its pool

**Found by** a model tester of [FN-540](FN-540-replies-reach-another-subscriber.md)'s fix for renames. The first `apply` after a restore renamed a NAT and removed the first of two pool entries. All 500 mappings were discarded, as `apply` reported.

**Cause.** An outline had only the first entry of a pool.

**Fix.** It has the first 32. That only moves the bound: a whole pool has up to 1,024 entries, and every placement would carry them. A field that marks a truncated pool would close it, and was not built.

**Cost.** Up to 31 further prefixes for each NAT in a placement.

**Test.** `RenamedNatTest.ALaterPoolEntryCountsAfterARestore` fails without the fix. `KnownBugAnOutlineOmitsPoolEntriesBeyond32` shows the remainder.

## The remainder

Such a NAT still starts empty, as `apply` reports, but reuses no port: its predecessor's primary reports a [claim](../port-ownership.md) with the whole pool.
`RestoredNatTest.ARenamedNatWithOtherFirstPoolEntriesAvoidsItsFormerPorts` replaces the expected failure.
