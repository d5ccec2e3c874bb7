# Leads that nobody has settled

Model testers and engineers noted these while they worked on [the bugs](bugs/). None has a test. Other leads have their verdicts, or what is known so far, by area:
[access](leads-of-access.md), [links](leads-of-links.md), [replication](leads-of-replication.md), [clients](leads-of-clients.md), [crashes](leads-of-crashes.md), [functions](leads-of-functions.md), [operations](leads-of-operations.md),
[sockets and addresses](leads-of-sockets-and-addresses.md), [takeovers](leads-of-takeovers.md) and [the store](leads-of-the-store.md).

| Seen on real processes | Note |
|---|---|
| RST-14's scripts failed once and timed out once, at load averages near 280. | They pass otherwise |
| With a 0.2.0 controller still running, `rotate-key` joins a running rotation. | SEC-11 during an upgrade |
| 1% of loss at 60 ms lengthened the outage of a `backups: 1` repair from 4 to 16 s. | One run, before the fixes of MOV-12 and MOV-29 |
| At 340 ms and 5% of loss, every move between sites aborts. | Also in 0.2.0; no loss |
| On saturated links, a build with MOV-24's window limit delivered up to 16% fewer packets than a5a48f8. | One run each; not repeated without that limit |
| With `backups: 1`, a drain that starts just after a backup lost its controllers copies for about 30 s. | That backup is presumably the snapshot's source |
| A disconnected primary cannot be drained once one of its backups has restarted. | One run |
| A set of two does not resume by itself if the returning member cannot reach one gateway. | One run |
| Beside many tenants, copies between sites ran four times slower, and one repair took over 48 s. | The machine was overloaded |
| A drain fails while the only remote site is down, even with `--allow-degraded`. | One run |
| One run with mixed releases had 88 stalls and no loss. | At a load average of 115; nine repeats were clean |

From the source only:

- A move that waits for a neighbor's handoff may delay a repair.
- A 0.2.0 successor may skip packets after a partly logged copy of deferred recipes.
- A standby checks only the first live next hop of a multipath route.
- A stream client's disconnection counts a partly written batch both as output and as dropped.
- `ArrivalTracker` may end an outage early when arrival times jump by over 250 ms, and a lost notice of arrivals is not repeated.
- A router's full port or another vswitch's policer can drop the replies to health checks.
- With `backups: 2`, a new vswitch keeps a backup that never got its placement until that switch reconnects.
- The gateway's kernel counts the replies to its pings as checksum errors, so a firewall that checks them might drop them.
- A rebuild's creator whose etcd keeps failing may block two healthy controllers.
