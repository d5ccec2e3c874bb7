# The functions' state in a bucket transfer

## Problem

A transfer copies entries by key between two running shards with different clocks. The first copier knew only entries whose key has a flow's addresses. It left out the load balancer,
waiting fragments, replaced SYN-ACKs, identification counters and all counters. Its copies also counted toward the limits, so a split of a vswitch at 70% of `limits.flows` would have refused new flows.

## Decision

Each entry has one of three scopes (`TableOwner`).

| Scope | A transfer | Tables |
|---|---|---|
| A bucket | Moves it | Flows, sessions, ports, subscribers, affinities, policer buckets, fragments, pending ICMP errors, identification counters |
| Common | Copies it, and the owner may merge it | Backend records; replaced SYN-ACKs, whose key has no address and whose table has at most 16,384 entries |
| The shard | Leaves it. A merge passes on the *residue*. | Rule and backend counters, the meter's ICMP errors, the mapping log |

Derived tables are rebuilt. An imported balancer flow adds itself to its backend's count, and carries its client's MAC addresses, because their one-byte index differs between shards.
Identification counters are now divided among the buckets, 4,096 in all, so a pool address keeps its sequence.

**Foreign entries.** While a shard holds entries of buckets that it does not own, `Table` omits them from scans and counts, so no function has code for it. The count must be
right at the cut-over without a scan. Both ends therefore keep a replicated count per table: the target as it applies records, and the source for the slots that its scan has passed.
After the cut-over, the source's last report still includes the moved entries, so the target subtracts its own gain until the next one.
A count per bucket would be simpler, but needs a second hash for each insertion and deletion, at all times. It was not built.

**Subscribers with another bucket's address.** The scan notices a session whose inside and outside address the transfer would separate. The source then aborts, and reports those
subscribers. The controller adds a steering range for each and repeats the transfer. Both buckets are in the source at that time, so no packet changes its shard.

| Not built | Why |
|---|---|
| Only refuse | A subscriber that is always active keeps its address, so a NAT whose pool had grown could never split. |
| Relay inbound packets from the address's bucket | It has no limit on the number of subscribers. But the subscriber could take no further port of its address, which breaks pairing, and releases would cross shards. |
| A separate scan before the first split | It saves one copy, once, and needs its own phase and status. |

**The mapping log.** A merged record keeps its time and former sequence number in a side table. Its own time field is that of the merge, because readers find the committed
records by a binary search on that field. Keeping the removed shard's log under its name would spare readers the repetition, but needs a directory of dead shards.

## What the tests found

`function.transfers` runs the function tests on four shards with different clocks, and advances random splits, merges and aborts before each batch. Of 151 tests, 102 apply. The others read
one store, or test a limit that docs/functions/sharding.md lists as different. That run corrected three guesses:

- The new sender of health checks sent one at once, so a backend failed one round early. The round is now converted between the clocks.
- A pending check's timeout restarted at the import, so a backend failed one round late. The record now carries the time of sending.
- Merged log records were exempt from every limit, and a log with a memory limit of 0.5 MB grew by 9 MB.

Reading one of its failures also showed that a source could go on waiting for a removed backend's reply that now went to the target, and call that backend silent. A cut-over ends the wait.

On real processes, `ZINNIA_TEST_TRANSFERS=8` splits to four shards and merges to one before the first eight steps of each packet test. It merges again because most of those tests expect
different flows in order. The NAT's tests have one pool address and so cannot split; `test_resharded_nat.py` covers a NAT instead.
97 of 99 tests passed. One stops a gateway, which rightly fails a split. The other lost a datagram whose first fragment waits through a move, six splits and six merges, probably to the
reassembly timeout of 15 s: its drop counters were not kept, and 56 repetitions passed in 4.8 to 14.1 s each.
With `ZINNIA_TEST_SPLIT_COUNT=100`, `namespaces.resharding` compares the captures at both ends of three slices with curl, iperf3 and ping: 100 splits and 100 merges of each lost, repeated and reordered no packet.

The cost for each copied entry was not measured. The packet path gains one subtraction for each table count, which only a new flow or a policer reads.
