# VXLAN lanes

## Problem

[Stream lanes](stream-lanes.md) rely on their client, which closes an evicted lane's connection and asks before it moves a flow. A VXLAN endpoint does neither, and ECMP moves flows without notice.
The lanes must keep each flow in order themselves, by rules N1 to N8 of [the model](model-of-shards-and-lanes.md). Sessions, lane maps, markers and reports are shared with streams.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| The lease | 300 ms from the append of a record that has committed, requested every 50 ms in the lane's report | A floating address's 50 ms: five times the messages, and every failover would stop egress. A grant based on working paths: a deposed primary may have those. |
| Who answers a claim | The other lanes, directly, or relayed by a primary | The shards: each new flow would wait for a round trip between edge and core. |
| One answer or one for each shard | One for each. A frame waits only for its own shard, except during a bucket transfer. | One: an unavailable shard would stop every new flow, as in [GW-93](bugs/GW-93-lane-failure-during-shard-outage.md). |
| Two claims of one port | Neither wins the port. Only their waiting frames are ordered, by rank, Lamport clock and ID. | The higher rank wins: ranks change, and two lanes that disagreed would both own the port. |
| Transport between lanes | One go-back-N byte stream for claims, answers, bindings, path MTUs and frames | A retry protocol for each. Links: they need forwarding entries and generations, and retain 4 MiB each. |
| Frames that wait for ARP at a marker | They are passed to the flow's new lane. | Waiting: one dead host would stop the new lane's link for 3 s. Dropping: a move would lose packets. |
| Who decides the route | The gateway's core, from the votes of all its lanes. The controller only permits it. | The port: the simulator would not run rule 5. |
| Gratuitous ARP | Every lane sends it. | Only the lowest ID: all lanes have one MAC and one outer address, so copies are harmless. |

## What the simulator found

`zinnia-simulator --vxlan-lanes --moves 20` found each of these within 250 seeds. The model has none of them: it moves a flow only from a lane that owns its port, and has no neighbors.

| Error | Rule now |
|---|---|
| A restarted gateway announced before the router had followed its predecessor's death, so flows left and returned within one claim. | A process waits 1.2 s before its first announcement, and drops what arrives in its first second. |
| Two gateways joined 20 ms apart, and a flow changed lanes twice within one claim. | Planned changes take turns, by the lanes' heartbeats. |
| A lane kept an idle port while ECMP had it elsewhere. One frame reached the other lane just before its drain, and the next passed it without a claim. I had taken "no aging" as a rule, and this needs no fault. | After each change of a route, lanes give up the ports that stay idle for 150 ms. |
| My first fix gave up all ports. A crash at that moment delayed the other lanes' flows by 320 to 364 ms. | Active ports stay. |
| A lane passed waiting frames by the latest map, which was two versions ahead of the marker. | Each marker lists its active sessions, and the recipient uses the frames behind that marker. |
| During two drains, a gateway announced again although it had removed one of its lanes. | It returns only if no other gateway announces at all. |
| A blocked routed output was written under another shard's lease. | It waits for each lease that ended while it had frames. |
| A frame waited for ARP during a bucket transfer. Its shard's lease ended, and the target's frames passed it. | For 3 s after such a marker, egress needs all leases. |
| A lane restarted in place while waiting frames were on their way to it. | The sender repeats them on the new channel. |
| An ARP reply reached a gateway that was restarting in place, and cost 0.5 s. | A lane repeats its requests when a channel opens. |

## Not done

- **Proof of death** is only the registration of a new process at the same address, after which the controller removes the lane. Otherwise a killed gateway is evicted after 350 ms.
  An ICMP error is no proof, because a firewall's reject rule sends the same one, and a gateway also closes its controller connections while it lives.
  A supervising process that holds a signed notice could send one.
- A frame that waits for ARP keeps its shard across a bucket transfer (GW-130). The lane cannot compute an output's bucket, so the marker would have to name the moved address pairs.
- The answers for each shard, the ranks and the release of idle ports are not in the Spin model.
- Egress is parsed a second time to learn path MTUs before the write. That cost, and that of the leases for many idle tenants, is unmeasured.
