# OPS-12: a dry run's reply differed from that of `PUT`

## Found by

A model tester of operations, at 7ed4113.

## Symptom

For a change of an attachment's gateway, the check showed the former gateway and `protected`.

## Cause

The reply used only the planned vswitch records, and computed the slice's health before using them.

## Fix

The slice's view reads every endpoint through the planned writes.

## Cost

None.

## Test

`RequestQueueTest.ADryRunShowsTheAttachmentsThatTheUpdateGives`.
