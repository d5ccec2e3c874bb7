# OPS-21: large slices get 413, and two YAML escapes were refused (partly open)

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

Still open: the 413. A higher body limit was rejected, because 4 MB of empty objects already take the
controller to 538 MiB in protobuf's parser. A limit on the number of JSON values instead of bytes was not
tried. Routes that share a port can list their prefixes together.

## Cost

None.

## Test

tests/config/yaml_escapes_test.cc fails without the fix. tests/packets/test_large_slice_round_trip.py is the
expected failure.
