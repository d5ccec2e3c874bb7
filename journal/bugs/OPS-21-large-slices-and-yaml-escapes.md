# OPS-21: large slices got 413, and two YAML escapes were refused

## Found by

A model tester of access control, at 7ed4113.

## Symptom

`PUT` of the specification from `GET` gets 413 with 70,000 routes of one prefix each. `\_` and `\N` were
refused as invalid UTF-8.

## Cause

The slice's limit counts encoded bytes, and the body's limit JSON, to which replies add default fields.
yaml-cpp decodes both escapes to one Latin-1 byte.

## Fix

The reader encodes those bytes as UTF-8 if the file itself is valid.

The two routes that take a slice accept 32 MiB from the clients that may call them. A higher limit alone was
rejected, because 4 MB of empty objects already take the controller to 538 MiB in protobuf's parser. A request
therefore has at most 2,097,152 lists, objects and commas. The slice's own limit now includes the defaults that
`GET` adds.

## Cost

A tenant's 16 connections can buffer 512 MiB instead of 64 MiB. Four worst-case bodies in a row took 1.4 to 5.9
s each, and raised one controller's peak resident memory to 1,008 MiB.

## Test

tests/config/yaml_escapes_test.cc fails without the fix. tests/packets/test_large_slice_round_trip.py and
tests/spec/slice_size_test.cc cover the sizes.
