# Audits and simulator runs of earlier builds

## Audits

The [audit of commit b0f7ed5](audit.md#run-15) checked 28.6M packets and 6,644 moves under 164 faults on 26 machines, with default settings
and about 50,000 packets/s. It ran once and found no violation. 15,357 packets were lost, all in three takeovers from a faulty gateway. No state was lost, and
nothing was duplicated or reordered within a flow. The worst delay was 0.64 s after a fault of one host, 1.6 s after two, 1.8 s after a gateway's partition of 1 s, and
2.4 s after a site's of 1.5 s. A slice that crossed a 20 s partition waited for its end.

That audit preceded 0.2.1. It had no routers, `backups: 1` or restores, and its auditor, a model, wrote two of the fixes that it tested. A gateway stress
run of that time lost 3,295 packets that its checker did not permit. Directed tests by model testers on one machine then showed the bugs in
[bugs/](bugs/). The [known issues](../docs/known-issues.md) remain.

On one machine, a model tester checked 2.4M packets and 3,990 moves of commit c3838a7 under 158 faults, and found no duplicate, reordering, leak or lost state.
8,688 packets were lost during gateway faults and partitions; its checker permits any loss during a partition.
That build has not run the full-size scenarios or the simulator's long run.

On commit 96e4574, [another model tester](client-record-of-level-3.md) checked 2.0M packets and 1,800 moves under faults, with no exemption for partitions.
The only violation was FN-53, which is fixed. That record covers only stream attachments on one machine.

## The simulator's long runs

Seeds 1 to 10,000 make 1,022,696 moves under 1,711,551 faults (commit b0f7ed5). No seed loses a packet or state outside a fault window, or
duplicates, reorders or leaks one. Seed 1096 fails `liveness`: repairs over a saturated link of 20 Mbit/s stop a slice for over 6 s.
Without a [spare local machine](../docs/failover.md#repairs-across-sites), such a slow repair [can also outlast the 5 s](simulator-findings-v2.md#a-repair-over-a-saturated-path) in which protection should return.
With `--routers --site-diversity`, [14 of 10,000 seeds fail](bugs/MOV-35-site-diversity-seeds.md#a-million-moves) (commit 858a338).
The causes of their losses are fixed, and their stalls are [known issues](../docs/known-issues.md#delay-and-stalls).
0.3.0 has had only a shorter run. With `--routers --site-diversity`, seeds 1 to 1,500 make 151,749 moves (commit 6e2db8f). Seed 1350 loses one packet
at feature level 2, and seeds 81 and 151 stay degraded. Seeds 1 to 400 pass with and without `--standbys` (commit 92e4e7f).

With `--compare-moves`: at b0f7ed5, none of seeds 1 to 1,000 fails `P2.loss_by_moves`, and four fail `P2.backlog_by_moves`. [The journal](moves-under-a-backlog.md#open) has the causes.
