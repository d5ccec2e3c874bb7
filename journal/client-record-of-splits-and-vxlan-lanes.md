# Client record of splits and VXLAN lanes

A model tester that wrote none of the code checked commits 5bfb94f4 to 6634b1b6, on real processes on one machine.
It recorded over 2.2M datagrams through about 680 splits and merges with over 430 faults, and 3.9M datagrams through VXLAN lanes behind FRR.

| Promise | Cases | Result on 6634b1b6 |
|---|---|---|
| A split or merge loses, duplicates, reorders and leaks nothing | Kill, pause and partition of source, target, neighbor and backup in each phase; pause and partition of a gateway; kill and pause of controllers. Chains, NAT with hairpinning, static mappings and fragments, stopped readers, `backups: 1` | Held |
| State continues | Translations, backends, meter and rule counters, the mapping log, `flows` | Held |
| It commits or aborts | Concurrent cancel, drain, move, apply and restore | **RST-180** |
| Copies count toward no limit | New flows at 72 to 94% of `limits.flows` | **FN-182** |
| Automatic scaling does not oscillate | One cycle of 1, 3 and 1 shards | Held |
| A lane's drain or addition loses and reorders nothing | Beside splits, switch faults, gateway stalls, a second drain, a cancel and new tenants | Held |
| An eviction duplicates and reorders nothing | Kill, pause and partition of a gateway | **GW-181** |

No fault excused a loss, except a VXLAN gateway's kill, long pause or partition from a switch.
On a deliberately corrupted record, the checker of splits reported loss, duplicates, reordering, leaks, changed translations and wrong meter counts.

## Bugs

- **RST-180.** With `backups: 1`, a restore during a transfer and a restart of the target's primary stop traffic for the rest of the run (50 s). Without a transfer, the same faults recover.
- **GW-181.** A gateway that pauses just before an egress `sendmsg` sends up to three frames after its eviction, out of order. `SIGSTOP` showed it twice, and a delay injected by strace in every run.
- **FN-182.** Without a fault, 31 to 161 packets per run are dropped as `table_full` below the limit. All 4 runs of 5bfb94f4 passed, and all 8 runs from 7e74090f on failed. The suspected cause is 9538e267, which was not tested alone.

## Wrong guesses

- A sharded NAT dropped replies when a reader stopped for longer than the UDP timeout. An unsharded NAT does so too.
- Two paused gateways exited. Both did so in the second in which their shell ended, so an orphaned process group is the likely cause. It did not recur.
- One run counted a `link_reset` without a lost packet. The manual permits that for a shard that is removed without a drain, so the checker now does too.

## Not covered

High rates, large tables, pause times, several sites, upgrades, TCP, IPv6, ICMP errors, policers, routers, health checks, shards beside movable attachments,
and which flows a failed VXLAN gateway may lose.

## After the fixes

On ec99b935, 31 of the 32 cases pass, and GW-181 remains. The VXLAN cases no longer split their routed slice, which [validation now refuses](bugs/GW-130-transfer-overtakes-arp-queue.md).
All 34 cases of [rollouts and sites](client-record-of-rollouts-and-sites.md) pass there too.
