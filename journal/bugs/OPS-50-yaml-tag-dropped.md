# OPS-50: `protocol: ! tcp` meant `tcp`

## Found by

A model tester of clients, at a5a48f8.

## Symptom

A negation as in iptables validated as its opposite.

## Cause

`!` is a YAML tag, which yaml-cpp also reports for every quoted scalar.

## Fix

The reader looks for it in the text at the node's position, and refuses it. A model tester found that the first
version missed a tag after an anchor and a comment.

## Cost

A file with that tag must drop it.

## Test

tests/config/yaml_tags_test.cc
