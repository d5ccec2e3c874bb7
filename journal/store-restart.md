# Restarting a store member safely

## Problem

Raft assumes that a member remembers its log and its vote. etcd 3.4.23 trusts whatever directory it
is given. `tests/store/lost_write_test.cc` runs this sequence: member 2 is behind, members 0 and 1
acknowledge a write, member 0 goes down, member 1 restarts, member 0 returns.

| Disk of member 1 | Plain etcd | Supervised |
|---|---|---|
| Current | keeps the write | keeps it; unavailable until member 0 returns |
| Old | **loses it** | keeps it; unavailable until member 0 returns |
| Empty | **loses it** | keeps it; unavailable until member 0 returns |

A member cannot tell a current disk from an old one, so the first row pays in availability for the
other two.

## Rebuilding without a quorum

| Option | Result |
|---|---|
| `--force-new-cluster` on the highest log, as it is | Lost the last acknowledged write in 10 of 10 runs of `KeepsAWriteThatOnlyAFollowerHolds`. etcd discards entries above the stored commit index, and a follower's stored index lags. |
| The same on a copy with a final hard state that commits every entry | Keeps the write. On a learner's log, etcd panics with `removed all voters` at each start. |
| The same, with a new member ID in the copy's metadata (chosen) | Works on both. etcd adds the unknown ID as a voter before it removes the others. |

Committing the whole tail is what Raft would do if that member won an election. The price is about
180 lines that read and write etcd's log format. They apply only to the etcd that the supervisor
starts, and the tests cover snapshots and several segments.

The copy is only used to export keys, which are written into a new cluster. First boot, rebuild and
restore are thereby one path with different initial keys. The original directory is never modified,
so a crash in a rebuild loses nothing. The same reasoning made backups a list of keys instead of
etcd's database file; they also work on an external cluster.

## First boot

A static bootstrap of all members at once was considered and not built: it would be a second
mechanism, and creating one voter and adding learners proved fast enough. Single runs on loopback
on a busy 32-core machine, from the creator's decision until the last member votes:

| Members | First boot | Cold start (two runs) |
|---|---|---|
| 1 | 0.16 s | 0.49 s, 0.67 s |
| 3 | 0.65 s | 0.67 s, 0.88 s |
| 5 | 0.87 s | 0.68 s, 0.77 s |

The creator's first election takes up to 0.5 s of that; each join takes about 0.09 s. The stores
were almost empty.

A cluster of one would acknowledge writes that are on a single disk. Clients therefore treat a
missing generation key as "unavailable", and supervisors write it only when a majority votes.

## Operator flags

A Boolean force flag that stays in a unit file would turn each later cold start into a possible
loss. The flag takes the ID of the lost cluster instead. For the same reason `--store-restore` is an
error on a disk that holds data.

## The supervisors' channel

It has its own port. Sharing etcd's peer port would need a proxy in the supervisor, which puts two
more thread wake-ups on every commit; that was not built or measured.
