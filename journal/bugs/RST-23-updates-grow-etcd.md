# RST-23: each update of a large slice stays in etcd's memory and log (open)

## Found by

A model tester of the dependencies, at 7ed4113.

## Symptom

Each update of a slice with 120,000 prefixes keeps 6 MiB of etcd's heap and of its log, also after a
compaction.

## Cause

etcd bounds its Raft log by entries: 10,000, and 5,000 more for followers. Each update writes the whole
record.

## Fix

Not attempted. A lower `--snapshot-count` would leave the 5,000. Either a slice's record must be split so that
an update writes only what changes, or a member must shorten its log after a number of bytes, for example by
joining again through a snapshot.

## Test

tests/store/test_log_growth.py is the expected failure.
