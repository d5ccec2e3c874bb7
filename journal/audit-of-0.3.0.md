# The audit of 0.3.0

A model that wrote none of the product recorded every packet that clients sent and received while processes failed, and checked that record.
It ran on one machine, with a network namespace for each process. [tests/audit/features](../tests/audit/features/README.md) has the command, the cases and the rules.

## Promises

| Promise | The record must show |
|---|---|
| A move, split, merge, lane change or update loses nothing, and neither does the fault of a host or controller (P1, P2). | Every packet arrives. Switches are killed as soon as they are "safe to stop". |
| Only a gateway's crash, takeover or eviction loses packets. | A lost packet was sent before all 48 hot flows had recovered from such a fault. The partition of a host, a site or a fixed gateway exempts none. |
| No duplicate, reordering, corruption or leak (P2, P4) | No exemption. All tenants have the same addresses. |
| No state is lost, and one switch writes it (P1, P3). | Each flow keeps its NAT port and backend, answers a final probe, and is listed once by each function. Its meter lies between the delivered and the sent packets. A term has one primary. |
| A fault costs time only (P3). | Two thirds of a host's faults last until traffic passes, and protection returns after each. A minority of controllers refuses a read. |
| An operation commits or aborts (P5). | It ends, and keeps its outcome through restarts with an old or empty disk. |
| Overload is counted. | The drop counters equal the missing packets. |
| A recovered NAT reuses no lost port. | No outside port serves two flows. |
| Placement follows docs/operations.md, and routed VXLAN lanes refuse splits. | Directed steps for OPS-82 to OPS-88 and GW-130 |

## The final code

The programs were those of 3f4ac470. The whole audit ran twice: seed 1 with a failure timeout of 60 ms, and seed 2 with the default of 10 ms. Each run took about six minutes on eight cores.
`stream_lanes` and `standbys` ran a third time, with seed 1. **43 of 44 runs of a case passed.** The other was an [error of its case](#wrong-alarms), and its packets were not checked.

| Case | Packets | Faults | Moves | Splits and merges | Lost, with an exemption |
|---|---|---|---|---|---|
| `shards` | 254,008 | 40 | 63 | 19 | 1,979 |
| `one_backup` | 253,984 | 26 | 97 | 14 | 0 |
| `stream_lanes` | 258,774 | 61 | 162 | 11 | 2,334 |
| `vxlan_lanes` | 260,270 | 33 | 60 | 6 | 10,188 |
| `standbys` | 385,757 | 65 | 59 | 0 | 2,584 |
| `backlogs` | 971,972 | 19 | 27 | 5 | 0 |
| `restores` | 261,893 | 29 | unknown | unknown | 0 |
| `controllers` | 255,100 | 27 | 36 | 1 | 0 |
| `detours` | 106,324 | 17 | 33 | 11 | 0 |
| `updates` | 282,596 | 28 | 121 | 17 | 0 |
| `double_faults` | 388,835 | 38 | 75 | 15 | 3,889 |
| `site_diversity` | 65,118 | 29 | 15 | 20 | 0 |
| `remote_replicas` | 135,345 | 23 | 116 | 0 | 0 |
| `upgrade` | 228,320 | 32 | 48 | 0 | 0 |
| `automatic_scaling` | 71,865 | 17 | 7 | 16 | 0 |
| `flood` | 106,670 | 7 | 13 | 0 | 0 |
| `vxlan_overload` | 401,529 | 0 | 22 | 5 | 602 |
| `site_loss` | 65,287 | 4 | 4 | 0 | 21,475 |
| `placement`, `hotspots`, `smoke` | 53,042 | 2 | 35 | 6 | 0 |
| All | 4,806,689 | 497 | 993 | 146 | 43,051 |

Moves include lane drains, and count only if a requested operation committed them; a restore forgets its round's operation. Of the lost packets, 20,974 belong to faults of gateways,
21,475 to the losses of a site, and 602 are counted `queue_delay` drops. `site_loss` also exempts 1,772 flows that its outdated copies may lack, except from the rule for ports.
16 backlogs exceeded 20 MB inside the fabric. Beside a flood that kept their switch about 80% busy, small tenants lost nothing, and waited at most 21 ms outside faults.
That is the smaller scheduler quantum. The larger one passed the case too, on a busier machine, before it was reverted.

## Findings on earlier commits

136 runs of cases checked 20.1M packets under 1,579 faults, at load averages of 30 to over 100. None showed a duplicate, a reordering, a leak, or lost state outside `site_loss`.
Some were variants that are not in the repository: 120,000 flows, 200 slices, a path that reorders and duplicates, faults as soon as protection had returned, faults of 13 s,
restores of outdated specifications, narrow links, and system calls delayed by strace. Only directed variants and one slow round found anything new:

| Bug | How it showed | State |
|---|---|---|
| [FN-320](bugs/FN-320-empty-restart-reuses-nat-ports.md) | A site was lost before the new copy was complete, and the empty NAT gave 14 to 21 lost ports to other subscribers. | Fixed, and tried again |
| [OPS-360](bugs/OPS-360-consolidation-awaits-remote-replica.md) | A consolidation waited 90 s for a remote replica. The audit's timeout of 120 s passed it; the low count of rounds showed it. | Fixed, and now checked |
| MOV-341 | With `backups: 1` and 70% of loss both ways to the backup, traffic stopped for up to 41 s. | [Open](../docs/known-issues.md) |
| MOV-340 | A rebalance over a narrow link left a slice in two sites, with delays of 29 s. | [Open](../docs/known-issues.md) |

The fixes of FN-171, FN-190, FN-390, GW-181 and MOV-72 held. Splits under overload kept their order and counted their drops; GW-200's delay of priority traffic was not measured.

## The checker can fail

`site_loss` reported FN-171 in three of three runs before its fix. `test_feature_audit.py` edits a real record to lose, repeat, reorder, leak and retranslate a packet, and to drop, repeat and miscount an entry.
It also checks nine combinations of a loss and a gateway's fault.

## Wrong alarms

- On the final code, `stream_lanes` drained one of an attachment's two gateways, cut off the other 2 ms later, and required traffic. The manual says that the last lane waits.
  The second and third runs gave each attachment of `stream_lanes` and `standbys` three gateways, with the same rules. A model that did not write the change checked it against the manual.
- A paused switch exited without a message. The shell that had started the audit ended in that second, and two `sleep` processes confirmed that a stopped one then gets SIGHUP. Each program now has its own session.
- TCP flows whose handshake ended after a remote copy was cut off were dropped after the recovery. They now count as younger than the copy.
- After a load balancer's empty restart, one flow appeared on another's port. The NAT had kept its state, and the balancer had rewritten about 90 ports to resolve conflicts, so this is probably one of those.
- Three variants required progress under a lasting overload, and three required it from flows that an empty restart had lost.

## Not covered

- Separate machines, clock offsets, TLS, lost disk writes, and checked rates above 7,000 packets/s per tenant.
- IPv6, ICMP, fragments, expiry, policers, health checks, TAP, floating addresses, racks, and BGP: a script follows the anycast announcements.
- Delays under 40 s, except beside the flood. The worst was 7.3 s, under overload.
- Which lane's packets a failed gateway loses. During its fault, any packet of a tenant with a lane there is exempt.
- Neighbors' configurations (P5), and whether a move ended at its target, except in the directed cases. The audit on separate machines checks both, but did not run on this release.
- Double faults that may skip packets, a gateway's restart in place across releases, and a host's fault during a restore with `backups: 1`.
