# Leads about the store

## etcd's versions

Only etcd 3.4.23 was run. A model compared src/store with stored copies of etcd's repository. The copies name commits, not
releases, so the versions are inferred from their directory layout and imports.

| File and commit | Version | Result |
|---|---|---|
| server/wal/encoder.go 6e45947, walpb/record.proto fe9812e | 3.5 | Same framing, padding and chained CRC. A snapshot record gains `conf_state`, which an export copies unchanged. |
| server/storage/wal/wal.go 047302b | 3.6 | Same five record types, CRC-32C and segments of 64,000,000 bytes. |
| server/etcdserver/bootstrap.go 0211f5a | Before 3.6 | IDs come from the log's metadata, `--force-new-cluster` keeps committed entries, and a log without a snapshot needs no database. |
| server/storage/wal/encoder.go 0df717f | 3.7 | Same framing, padding and CRC. |

The fields of Raft's entries and hard states, and the start-up of 3.7, were not compared.

## Verdicts

| Lead | Verdict |
|---|---|
| A disk that is generations ahead returns after its replacement. | Reproduced and fixed: RST-34. |
| IDs repeat after a lost store; a later slice adopts a deleted one's flows. | RST-12 and RST-13. |
| A switch gets a placement before it is registered, and counts as one of a lost store. | Reproduced and fixed: RST-47. The first verdict, from the source, overlooked former members. |
| A restart in place forgets deleted attachments, so a restore reopens them. | From the source, not since RST-29: a gateway gets only the attachments that it reports. |
| A slice whose attachments alone changed is not degraded after a restore. | It is: `OutdatedStoreTest.FormerSocketStaysWithItsNewTenant`. |
| A rebuild replays a very long log; a restore rewrites many large slices. | RST-23 bounds the log, and RST-14 lets watches catch up. |
| A rebuild by a newer etcd refuses the older members. | Confirmed from `isCompatibleWithVers()`: RST-44. |
| A name in `--cluster` resolves to 127.0.1.1 on its own machine. | From the source, the store listens there, and the first boot waits for it. The manual names the remedy. |
| A restored store that is deposed before it confirms a vswitch raises its generation. | From the source, it does. It needs two running stores, which the procedures forbid, and looks the same as the clock offset of RST-22. |
| A restore forgets a later `StateLost`, and `discarded_views`. | Both are among the writes that a restore loses; the event was raised when the state was lost. From the source, the views have three uses. A resumed member refuses to undo a commit by itself (`undo_conflicts`). No neighbors' proof counts for a restored configuration (`knows_all_witnesses`). The third needs the discarded set as the placement, which is not confirmed while a neighbor reports a later epoch. None was run. |
| A real `NOSPACE`. | A model tester raised 12 alarms with a quota of 24 MiB, 9 of them with controller kills. All were cleared, and no confirmed write was lost. |
| A restarted controller accepted no write for 60 s while another's links lost 25%. | It costs only time. The join needs a majority, and the only one includes the lossy member. In two runs at 40 ms, writes resumed after 35 and 41 s, once through a rebuild. No operator acted, and no packet was lost. |
| Adding checksums reorders finished moves. | From the source, it does, and so does a rebuild. It breaks no promise: the order only selects which of several moves that did not commit an unfinished operation names. It ends as cancelled only if that was requested. |
| RST-15's detection misses switches that connect over 3 s late. | Reproduced and fixed: RST-15. |
| An external cluster of several members. | A model tester ran faults, `NOSPACE`, three snapshot restores and an upgrade on one. All held. |

## Leads about other dependencies

These verdicts are from the source.

| Lead | Verdict |
|---|---|
| A switch does not start under an `RLIMIT_AS` below the machine's memory. | It breaks no promise: the start fails at once, and names `mmap of the page arena`. |
| Serial numbers above 64 bits all count as 0, and a CRL's signature is not checked. | `zinnia pki` issues no such number. With another PKI, revoking one such certificate revokes all of them, so none is wrongly accepted. The CRL is a local file beside the trusted authority. |
| Floating addresses share a peer on `lo`. | GW-27. |
| `CLOCK_MONOTONIC` stops in a suspended machine, so a floating address's lease outlasts a takeover. | Not settled, and not run. The rest of the lease (50 ms + 2 RTT) and of the address's 2 s would run after the resumption. No process can measure a pause that the hypervisor hides from every clock. |
