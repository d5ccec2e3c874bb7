# OPS-9: three values of a specification were misread

## Found by

A model tester of access control, at 7ed4113.

## Symptom

`when_all_down: 99` was stored. `"health_check": null` enabled checks in a file and disabled them in the API.
`from_inside:` without a value set no limit. `--store-restore ""` created an empty store.

## Cause

Protobuf accepts any enum number, and reads null as an absent message, while the YAML reader makes it an empty
one.

## Fix

The API refuses unknown enum numbers, and null for a message. Files refuse `from_inside`, `from_outside` and
`limits` without a value. Both daemons refuse an empty argument and `--name=`, as `zinnia` does. CLI11 reads
`--insecure=` as `--insecure`, so the check precedes it.

## Cost

A request or file with such a value must now omit the key or give `{}`.

## Test

tests/config/ambiguous_values_test.cc. All three cases fail without the fix. The options:
tests/security/test_empty_options.py.
