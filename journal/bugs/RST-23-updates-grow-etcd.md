# RST-23: each update of a large slice stays in etcd's memory and log

## Found by

A model tester of the dependencies, at 7ed4113.

## Symptom

Each update of a slice with 120,000 prefixes keeps 6 MiB of etcd's heap and of its log, also after a
compaction.

## Cause

etcd bounds its Raft log by entries: 10,000, and 5,000 more for followers. Each update writes the whole
record.

## Fix

When a log segment of 64 MB is full, the leader's supervisor appends deletions of an absent key until the log is 6,000
entries past it (src/store/log_compaction.cc). They create no revision. With `--snapshot-count=1000`, every member then drops
the segment's entries from memory, and with `--max-wals=2` its older files at etcd's next purge.

A lower `--snapshot-count` alone would leave the 5,000. Splitting a slice's record would break controllers of 0.2.0.

## Cost

Up to 6,000 small entries per 64 MB of writes. A follower that is further behind needs a snapshot, and a rebuild can
replay a log alone only until it reaches a third segment. Nothing is appended while a member joins.

## Test

tests/store/test_log_growth.py.
