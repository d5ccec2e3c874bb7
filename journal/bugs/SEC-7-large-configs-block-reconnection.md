# SEC-7: a switch with over 64 MiB of configurations could not reconnect

## Found by

Model testers of access control and of links, at 7ed4113.

## Symptom

With 17 slices of 120,000 route prefixes, a switch closed every new connection to a controller, and none of
its slices was repaired.

## Cause

The distributor put every configuration for a new connection into one message, above the switch's limit.

## Fix

A message takes vswitch updates until it has 4 MiB. The others stay queued, and follow once the connection has
drained. Each message continues after the last one's ID, so repeated updates of one slice cannot delay the
others.

## Cost

None measured. Rule names in a switch's load reports, the opposite direction, still have no limit (ISO-11).

## Test

tests/reconciler/large_configs_test.cc. Without the fix, the message has 69,219,437 bytes.
