# Fuzzing

Random bytes never pass the tunnel's authentication, and random authenticated messages rarely name a
live epoch or replica. The `messages` target therefore runs a real move, and decrypts, edits and seals
again the datagrams that the input selects. That reaches deep states, at under 70 inputs per second.
The `packets` target repairs checksums unless the input says not to, for the same reason.

The `packets` target builds two pipelines for each input, including their Maglev tables, and managed
about 100 inputs per second on a loaded machine. `headers` was added so that the parser and the checksum
code get 30,000.

## Findings

The `log` and `snapshots` targets promote the replica that accepted their input. That step found these:

- The NAT dereferenced entries that its other tables implied, in `free_port` and `release_mapping`.
  The same pattern in its sessions and its log was fixed by reading.
- The load balancer assumed that a backend's record never expires, in two places.
- It also assumed that no key is stored in two slots. The first two took seconds to find, and this one
  several runs. Its unit test checks the repair, and does not reproduce the null dereference.

Each needs a table from a faulty primary, but would have crashed a switch that hosts other slices.

`headers` found one error that a tenant could meet, after a million inputs: an echo reply with identifier 0,
sequence number 0 and no data left the NAT with the invalid checksum 0. An incremental update cannot tell
data that is zero from data that sums to 0xffff.

Two reports were errors in the targets:

- `messages`: an edit changed the IP address of a member, and the test fabric delivered by port alone.
- `stream`: a drop was not counted, once in 185,000 inputs, and the input passed 6,000 repetitions.
  A process that reads `/proc/PID/fd` holds the socket open past `close()`. With such a reader the
  target failed 3 of 3 runs of 40,000 repetitions, and after adding `shutdown()` none of 3.

## Runs

`scripts/fuzz` on the sources of commit ff942eb: libFuzzer with Clang 19 and the address and
undefined-behavior sanitizers, all targets at once for 10 minutes, from the corpora of earlier runs. The
32-core machine had a load average of about 30 to 45. No target reported an error.

| Target | Inputs | Covered edges | Edges after the previous 10-minute run |
|---|---|---|---|
| `headers` | 18,052,654 | 454 | 454 |
| `packets` | 145,440 | 6,350 | 6,332 |
| `attachments` | 7,029,671 | 944 | 943 |
| `stream` | 1,781,075 | 1,641 | Stopped by the error above |
| `datagrams` | 6,671,180 | 997 | 997 |
| `messages` | 40,692 | 9,082 | 8,970 |
| `log` | 569,272 | 10,726 | 10,554 |
| `snapshots` | 103,819 | 6,459 | 6,429 |

The previous run was on cd5019f, with less replication code. `stream` ran another 1,655,925 inputs in 10
minutes with `shutdown()`. Coverage of the four slow targets still rises, so longer runs may find more.
