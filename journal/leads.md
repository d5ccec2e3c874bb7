# Leads that nobody has settled

Model testers and engineers noted these while they worked on [the bugs](bugs/). None has a test. Other leads have their verdicts, or what is known so far, by area:
[clients](leads-of-clients.md), [crashes](leads-of-crashes.md), [functions](leads-of-functions.md), [operations](leads-of-operations.md),
[sockets and addresses](leads-of-sockets-and-addresses.md), [takeovers](leads-of-takeovers.md) and [the store](leads-of-the-store.md).

| Seen on real processes | Note |
|---|---|
| RST-14's scripts failed once and timed out once, at load averages near 280. | They pass otherwise |
| With a 0.2.0 controller still running, `rotate-key` joins a running rotation. | SEC-11 during an upgrade |
| While one controller's links lost 25%, another that restarted accepted no write for 60 s. | One run |
| 1% of loss at 60 ms lengthened the outage of a `backups: 1` repair from 4 to 16 s. | One run, before the fixes of MOV-12 and MOV-29 |
| At 340 ms and 5% of loss, every move between sites aborts. | Also in 0.2.0; no loss |
| On saturated links, a build with MOV-24's window limit delivered up to 16% fewer packets than a5a48f8. | One run each; not repeated without that limit |
| With `backups: 1`, a drain that starts just after a backup lost its controllers copies for about 30 s. | That backup is presumably the snapshot's source |
| A disconnected primary cannot be drained once one of its backups has restarted. | One run |
| A set of two does not resume by itself if the returning member cannot reach one gateway. | One run |
| Over its memory capacity, a set with a paused backup cannot fail over without a controller. | A cost of MOV-15; 0.2.0 can |
| A takeover behind a blocked client lost about 12,200 buffered packets, of which `link_reset` counted about 225. | |
| A relayed move of an attachment waits while the far gateway is paused. | Also in 0.2.0; no loss |
| Each rollback and renewed upgrade in place leaks one socket per VXLAN port. | |
| One packet was reordered with 850 VNIs on one address. | It did not repeat |
| Across a move between 0.2.0 and 0.2.1, a flow scan silently omits or repeats flows. | A cost of FN-12 |

From the source only:

- A move that waits for a neighbor's handoff may delay a repair.
- A 0.2.0 successor may skip packets after a partly logged copy of deferred recipes.
- Adding the missing checksums may change the order of finished moves, and so which failure an operation names.
- RST-15's detection may miss switches that connect over 3 s late.
