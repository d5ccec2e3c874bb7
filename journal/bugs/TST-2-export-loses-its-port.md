# TST-2: `test_two_databases_outvote_a_corrupted_one` timed out

## Found by

A CI run under load, at 7ed4113.

## Symptom

The etcd of an intact replica's export exited after 60 ms.

## Cause

Inferred: another process took a port between its release by `assign_private_addresses` and etcd's start. The
export was not retried (RST-24).

## Fix

The ports stay bound, without listening, until the export ends. The kernel then assigns them to no other
socket, and etcd can still listen on them.

## Cost

None.

## Test

`test_no_other_process_gets_the_port_of_an_export` in tests/store/test_export_retry.py. On 7ed4113 another
process can bind the port.
