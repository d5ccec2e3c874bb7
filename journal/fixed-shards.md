# Fixed shards in the data plane

## Problem

One vswitch is one thread, and carries about 4.5M small packets per second. No move helps a tenant above that. A shard is an ordinary vswitch that owns
some of at most 256 buckets, so moves, elections and repairs needed no change. What remained was to bring each packet to its state, and to keep limits that
were written for one table.

## Steering

The first design put everything that decides a packet's shard into the senders' settings, including each static mapping and each new pool address. Those settings
travel in the forwarding table and the functions in the configuration, so every such update would race with the senders that lack it. Gateways must not reassemble either, so
they cannot see the ports that identify a static mapping. The proposed answer, to move a mapping's host into the bucket of its outside address, separates a running host from its
sessions, and so would have refused most new static mappings.

Steering now has two levels:

1. Senders use addresses only, under settings that never change. An added pool address joins the bucket that those settings already give it.
2. A shard computes the bucket again wherever it can change: after reassembly, on the outside of a NAT with static mappings, and after each reversal. If a sibling owns it, the packet continues
   there, at the same position among the functions.

That one mechanism covers hairpinning, static mappings, fragmented ICMP errors, and a case that the design had missed: a router that returns a packet to the inside, through a
policer or NAT that keeps the *receiver's* state. The cost is a second commit for those packets. Several shards now send from the address of a static mapping, so they divide its 16 bits of IP identification.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Key without a NAT, subscriber policer or load balancer | Both addresses, in either order | The inside address would admit a later policer, but puts one busy server into one shard. |
| The NAT's key | The hash with which an unsharded NAT selects a subscriber's first address | Any other would renumber the mappings of a running vswitch at its first split. |
| Where a shard learns its buckets | Its own group, in the log | In the configuration: a transfer must decide in one log record, without a controller. |
| Position in a sibling record | A function's ID and a link's ID | Indexes differ while an update has reached only one shard. |
| Logging of sibling links | Literal, with a queue that drops | Pins or backpressure between two shards would form a cycle. |

A sibling holds a shard's watermark, but not that of its outputs. With two adjacent sharded vswitches, the four watermarks A0 to B0, B0 to B1, B1 to A1 and A1 to A0 would
otherwise wait for each other. A later vswitch can therefore expire a flow whose packet waits between two shards.

## Shared limits

Each shard publishes numbers under a key, and keeps those of its siblings in a replicated table. Counts, rates and the health of backends all use that. Reports travel on the sibling
links, so they hold only changes and idle shards send nothing. A count is reported when it has changed by 1/32 of what is left of its limit.

The design had each shard subtract the others' admitted packets from its token bucket. I rejected that before building it: reports that a failover has delayed arrive together, and
their debt would drop conforming traffic. Each shard instead publishes its *demand*, and takes its max-min fair part of the rate. That has no debt, a failed shard keeps at most an equal part, and one shard
alone gets the whole rate. Its cost is that every shard has the whole burst.

If every shard checked the backends, they would get 16 times the checks, and the replies would all reach one shard. The owner of the service address's bucket checks instead. It keeps checking a removed backend while a sibling
has used it: an unsharded pool forgets a removed backend without packets at once.

## Evidence

- 145 of the 150 function tests pass unchanged on four shards (`function.sharded`). Three others read one pipeline's memory, and two test what the manual lists as different.
  Most NAT tests there have one pool address and so one bucket; `tests/shard` covers larger pools.
- With `ZINNIA_TEST_SHARD_COUNT=4`, 76 of the 79 packet tests of the firewall, fragments, router and load balancer pass on a running cluster. The others need an exact flow limit,
  order between two flows, and an exact policer.
- `--shards`, seeds 1 to 400: 41,609 moves without a lost, duplicated or reordered packet outside a fault window. Seed 88 fails `liveness`: all backups are behind a saturated link of 20 Mbit/s,
  and one shard delivers nothing for 2 s during a move while its log advances by about 70 kB/s. It resembles MOV-24, and I did not isolate it further.
  With `--routers`, seed 95 of 150 (15,524 moves) fails `liveness` in an unsharded slice, which I did not examine.
- With `--routers --site-diversity`, seed 251 loses a shard's state and packets. Two of its machines crash 5.1 s apart, and the repair over the 20 Mbit/s link has not finished. Its primary survives,
  but the controller uses no neighbors' reports to prove that a shard's survivor is complete. Both seeds failed just before the fix of MOV-64.
- An unsharded primary executes 0.3% more instructions in `lone_primary` and `thin_primary` of `node_benchmark` (88a0c09c against c308ad74, under Callgrind).

Two defects passed all of these in-process tests, and showed only on a running cluster. A hairpinned packet crashed a receiving NAT that was the last function, because my tests had a firewall on each side.
And an update [lost the packets between removed shards](bugs/MOV-64-packets-between-removed-shards.md).

## The cost of steering

`busy_primary` and `steering_primary` replay 2.5M small packets per second through a firewall, to one link per port and to four. The times are the lowest of three runs on a loaded
machine, so only the instruction counts are exact. They include the cipher, without AVX-512.

| | Instructions per packet | ns per packet |
|---|---|---|
| One link | 1,017 | 57 |
| Four links, each packet queued as a run of its own | 1,736 | 118 |
| The link, its time record and its pin prepared once per batch | 1,488 | 101 |
| The recipe's runs also joined in one pass, without searches | 1,334 | 89 |

The last two changes add one instruction per packet with one link. Writing the indexed recipe directly would save more, but needs a second writer for batches with a drop or a literal.

## Left for transfers

- A transfer changes only `bucket_owners` and the members of the group, and its link is the sibling link.
- A hairpinned packet stays in its shard if that owns both buckets. During a transfer it could pass one in the link, so it will need a link to the shard itself (rule T6 of the model).
- A meter and a subscriber policer key an ICMP error by its own addresses, in the shard of the quoted flow. Two shards can hold such a key, so a transfer must add or keep these entries.
- A subscriber that overflow has paired with another bucket's address needs a `Steering.Range` before the first split.
