# OPS-44: `mappings --from` skips the start of a new log (partly open)

## Found by

A model tester of clients, at a5a48f8.

## Symptom

After a rename of the NAT between two commands, the archive had 150 of 250 records.

## Cause

Every log starts at 1, and the command's position did not name a log.

## Fix

The command prints the log's ID, and with `--log-id` fails if the log is another.

Still open: `--from` alone skips those records, and only says that it may. The tester's script passes because of
that note. The request is the same as that of a reader who has the new log's first records, so nothing can tell
them apart while each log starts at 1. Starting a log at a number derived from the configuration version was
considered and not built: a recreated slice or a partial loss of state would still reuse numbers.

## Cost

A line on standard error unless `--log-id` is given.

## Test

tests/cli/continuation_test.cc
