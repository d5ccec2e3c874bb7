# OPS-44: `mappings --from` skips the start of a new log

## Found by

A model tester of clients, at a5a48f8.

## Symptom

After a rename of the NAT between two commands, the archive had 150 of 250 records.

## Cause

Every log starts at 1, and the command's position did not name a log.

## Fix

The command prints the log's ID, and with `--log-id` fails if the log is another.

`--from` above 1 is refused without `--log-id`. The first fix only printed a note there, and still skipped the records.

No compatible fix exists. Reader A has records 1 to 100 of a replaced log, and reader B has those of the present one. Both run
`--from 101` against the same cluster, and the command keeps no state. The manual of 0.2.0 promises B the records from 101 on, so A gets
them too. They would differ if logs did not reuse numbers, but 0.2.0's API documents numbers that are "consecutive from 1 for each NAT".
Requiring `--log-id` breaks B's script. We accept that, because B cannot know that it is not A.

## Cost

A line on standard error unless `--log-id` is given.

## Test

tests/cli/continuation_test.cc, `MappingsRefusesToContinueWithoutALogId`.
