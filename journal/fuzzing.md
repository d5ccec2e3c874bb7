# Fuzzing

Random bytes never pass the tunnel's authentication, and random authenticated messages rarely name a
live epoch or replica. The `messages` target therefore runs a real move, and decrypts, edits and seals
again the datagrams that the input selects. That reaches deep states, at 40 inputs per second or fewer.
The `packets` target repairs checksums unless the input says not to, for the same reason.

## Findings

The `log` and `snapshots` targets promote the replica that accepted their input. That step found all
the errors, each within seconds:

- The NAT dereferenced entries that its other tables implied, in `free_port` and `release_mapping`.
  The same pattern in its sessions and its log was fixed by reading.
- The load balancer assumed that a backend's record never expires, in two places.

Each needs a table from a faulty primary, but would have crashed a switch that hosts other slices. No
target found an error in a parser itself.

## Runs

libFuzzer with Clang 19 and the address and undefined-behavior sanitizers, 10 minutes each and without
an error. The 20 cores had a load average of 40 to 270, so each run had only a fraction of one core,
and the slow targets are far from saturated.

| Target | Inputs | Code |
|---|---|---|
| `packets` | 36,453 | All six functions |
| `attachments` | 2,429,661 | |
| `stream` | 468,384 | Before TAP and VXLAN were added |
| `datagrams` | 1,589,804 | Before a later change to the tunnel messages |
| `messages` | 9,910 | The same |
| `log` | 155,947 | After the fixes above |
| `snapshots` | 29,380 | After the fixes above |
