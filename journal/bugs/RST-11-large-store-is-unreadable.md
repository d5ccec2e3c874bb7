# RST-11: a store with about 110 large slices could not be read

## Found by

A model tester of access control and input limits, at 7ed4113.

## Symptom

With 120 slices of 120,000 route prefixes, a backup gave 503, and after a restart the export failed and the
store never opened.

## Cause

A page had 1,000 entries of any size, and a timeout of 10 s. Two more fixed timeouts of 10 s covered a read of
the whole store: a peer's digest, and the request of `zinnia backup`.

## Fix

etcd limits a page only by its entry count. A page now starts with 4 entries, and follows the largest value of
the previous page towards 16 MiB. Large values may follow small ones, so a page holds at most 4 entries or a
512th of the keys, whichever is more. A page that fails is requested again with one entry.

The timeout of a peer's digest grows with the time of the member's own, and a digest no longer concatenates
all values. `zinnia backup` selects a controller with a short read, and then waits up to 15 minutes.

## Cost

A read of all keys takes up to about 512 requests instead of one per 1,000 keys. A backup still holds several
copies of the store in memory.

With 120 such slices, a backup has 1.0 GB, and the API answered 126 s after a restart (one run).

## Test

`LargeStoreTest.ReadsLargeValuesThatFollowSmallOnes` in tests/store/large_store_test.cc reads through a proxy
that fails large responses, and never ends without the fix.
`Backup.SkipsASilentEndpointAndOutlastsTheRequestTimeout` covers the command's timeout. The digest's timeout
has no test.
