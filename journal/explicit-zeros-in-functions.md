# Explicit zeros in the settings of functions

## Problem

Proto3 scalars have no presence, so `drain_timeout_s: 0` meant 300 s, `weight: 0` meant 1, a policer's
`packets_per_s: 0` meant no limit, and `from: ""` matched both ports.

## Options

A check in the YAML reader would miss the HTTP API, and could only refuse. The fields are now `optional`
instead. Stored records need no migration, because the binary encoding never wrote a zero.

A zero applies literally where that is a useful configuration: a delay or a hold of 0 s, or no ICMP errors.
Rates and quotas of 0 could have meant "drop everything", but the JSON of 0.1.0 printed a zero for every
omitted number. Applying such an export would then have stopped a tenant's traffic without an error, so
they are refused. `weight: 0` is refused because `drain` already says it, with a deadline.
