# Rebuilding the store from disks that may be corrupted

## Problem

Version 0.1.0 rebuilt from the member with the highest log, and then deleted the other copies.

- etcd's database has no checksums on its data pages. One flipped bit on the first member turned
  `10.0.1.0/24` into `10.0.3.0/24` on all three. The same flip on either other member was harmless.
- The log reader stopped at the first invalid record. With one stale and one empty disk, a flipped bit
  removed an acknowledged write.
- A database that did not open blocked the rebuild for good, although an intact copy existed.

`tests/store/test_corruption.py` reproduces each on real controllers.

## Verifying the database

| Option | Result |
|---|---|
| Compare etcd's hashes at a common revision | Not built. Members stop at different revisions, so the newest writes stay unverified, and compaction can remove the common revision. |
| A checksum in each value | Not built. It misses a lost key, does not cover existing stores, and changes what an external etcd holds. |
| Give every member the end of the highest log, export on each, and compare digests (chosen) | All results are for one position, so equality is exact, and a stale member still votes. |
| Replay the log without the database (also chosen) | Needs no second copy, but only works while the log starts at index 1: not after a join through a snapshot, nor after etcd has deleted a segment. |

Cold start of three members with an almost empty store, alternating, on a 32-core machine with a load
average of 65, so only the ratio means much:

| Version | Runs |
|---|---|
| 0.1.0 | 1.14 s, 1.27 s, 1.43 s |
| Verified | 2.51 s, 2.35 s, 2.73 s |

The replay time of a long log, at most five segments of 64 MB, was not measured.

Running voters compare digests too, and former directories are deleted only after such a comparison.
The first design let any majority replace a differing voter. That is wrong: a member that joins through
a snapshot of a corrupted leader forms a majority with it, and the two would replace the only good copy.
A member now counts, while running and in a rebuild, only after a comparison without dissent.

## Reading the log

The first choice was to let etcd judge its own log. Debian ships neither `etcdutl` nor `etcd-dump-logs`,
so that means starting etcd 3.4.23 on a copy. With an acknowledged write followed by two more:

| Flipped bit | etcd |
|---|---|
| None | Serves the write |
| In the record's data | Exits |
| In the record's size, adding 65,536 | Logs `repaired WAL error`, starts, and **has lost the write** |

The larger size reaches into the preallocated zeros, which etcd takes for a torn write. So the reader
stays, and is stricter than etcd's. A record is torn only if all bytes from a sector boundary inside it
are zero, and its size agrees with the size of the data that it contains. No checksum covers a record's
type, so the reader also checks indexes and terms. `write_ahead_log_test.cc` flips every bit of the last
records, and cuts the log at every sector.

A power loss can persist a later sector without an earlier one. That looks like a zeroed sector and
counts as corruption. It needs an operator only in a rebuild. If only a record's data is corrupted,
the reader continues to the end, and the rebuild proceeds when an intact log is at least as long.

## NOSPACE

A linearizable read succeeds during an alarm, so the status showed a quorum and no problem. The alarms
now come from etcd's status reply; listing them through the alarm API would write a log entry per call.
Raising the quota was rejected, since it only postpones the alarm. Each member compacts, defragments and
clears it. With a quota of 8 MiB, twelve writes of 1 MiB to one key now succeed.

## etcd's flags

etcd 3.6 renamed `--experimental-peer-skip-client-san-verification`. The flag cannot be dropped, because
peers may connect through proxies. The controller asks the program whether it accepts the new name. No
etcd above 3.4 was available, so the test uses a wrapper that refuses experimental flags. Whether a
rebuild works on those versions is not known.
