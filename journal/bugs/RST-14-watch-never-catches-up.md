# RST-14: a watch that fell 200 MB behind never caught up

## Found by

A model tester of the dependencies, at 7ed4113.

## Symptom

After 24 concurrent key rotations of large slices, or 40 updates during a partition, the controller served no
read, and its etcd grew by up to 1 GiB/s.

## Cause

etcd sends a watcher that is behind up to 1,000 revisions in one response. The watch replaced a stream that
was silent for 1 to 2 s, and asked for the same revisions again.

## Fix

The watch asks for fragments, which etcd limits to its request size, and holds back the changes of a
transaction that may continue in the next fragment. Any message counts as progress. A silent stream is
replaced at once only if the client has left its endpoint, and otherwise after 10 probes. The watch then
reloads, so it never asks for the same history twice.

## Cost

A replaced stream now costs a reload, which marks the event list as incomplete. With the fix, the rotations
ended after 16 s with 2.3 GiB in etcd, and the partitioned controller served after 9 s with a peak of 1.8 GiB
(one run each).

## Test

`LargeStoreTest.AWatchThatIsFarBehindCatchesUpInWholeTransactions` in tests/store/large_store_test.cc. Without
the fix, all 60 MiB arrive in one response.
