# Ports and links

## Problem

A vswitch had one link per port, and the code used one index for both. Shards and lanes give a port several links. Eight comparisons of the link count with 2 would then have
turned a firewall into a router, which drops instead of waiting. Three costs also grew with the number of links: every turn visited each link, alternating packets took
a 20-byte run and a pin each, and any change of a link pinned all input and logged all outputs again.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Layout | `LinkSet` is one array of links, ordered by port. A `LinkGroup` is a range of it. The log's link indexes keep their meaning, so a vswitch without groups writes the same records. | A container per port: every log record and pin would need two indexes. |
| Membership | `ForwardingEntry.group`, with its own version. The primary logs it in a checkpoint, and the higher of the logged and the received version wins. | In `Port`: a split or drain would change the configuration of each neighbor. Only in the forwarding table: a successor without a controller would remove links. |
| Link IDs | The member's index is XORed into the top byte, once for each end. The result is equal at both ends and distinct at each. A shard's configuration has its own index applied already. | A hash of both members: each end would need its own index and an order of the ends. |
| Steering | A hash of the two IP addresses, scaled to the number of links | |
| Edits | The batch processor adds ordinary runs. `index_runs()` then merges them into one run per link and one byte per input record, if that is shorter. A literal between two packets, or a reordering, starts another run. | A second writer: recovery, pins and deferral would each need two cases. They read only a run's link, offset and size, which keep their meaning. |
| Turns | The links of a port that have input share that port's budget. | A budget per link: 16 links would put 4 MiB into one output in a turn. |
| Pins | `update_links()` keeps the pins of the remaining links. It unsettles only the outputs of a removed link's input, and those that a new link carries over. A new term still starts from provisional pins. | |

A link is *active* from a message, an output or a checkpoint until `LinkPort::is_idle()` holds, its input has no pin and its cursors are logged. A suspended link stays active, so
only active links can lack room. The cycle search needed no change: it reads the configuration, whose ports are logical.

## Evidence

- Saturated `throughput`, in five alternating runs on 32 idle cores: a median of 2.617M packets per second of the primary's core before (27dae026; 2.574 to 2.756), and 2.624M after (f880964e; 2.511 to 2.714).
- With deactivation on and off, the simulator's digest of all datagrams and store writes is equal for 12 seeds each of the default, `--standbys` and `--routers --site-diversity` runs.
- `LinkGroupTest` gives both ports three links. It covers a failover with undelivered outputs, a move and a failover at 2% of loss, backpressure, and a stale group at the successor.
  Adding, removing and resetting links beside 300 kB of pinned outputs logs under 2 kB.
- The two `InheritedPins` tests had reset an idle link to get provisional pins, which no longer works. They now change the term. One still fails without the scan of the log, and the other
  with the mutation `forget_scanned_pins`.

## Left for shards and lanes

[Lanes at the vswitch](lanes-at-the-vswitch.md) has since added the markers, the suspected lanes and the counting by port.

- No controller sends a group. A change of members moves flows between links without markers, and so can reorder them. Removing a link drops its queue.
- A suspended link stops the opposite port, also if its own port has other links.
- `TransferPolicy` and the election count links, not ports. A `LinkClosure` names one link, and the ID of member 0 is also that of the whole port.
- Two members of one vswitch cannot be linked to each other in both directions, because both links would have the same ID.
- Each record still copies the cursors of all links into its restore point, and `ArrivalTracker` reads all links. Steering copies one packet at a time. None of this was timed with groups.
