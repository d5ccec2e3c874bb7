# FN-861: a NAT behind lanes lost 1.3% of its flows behind 60 s of backlog (not reproduced)

**Found by** a model's review of [the journal of lanes](../stream-lanes.md), which guessed timeouts. It happened in one overloaded run of `large-tenant.yaml`, with 4 million flows.

**Attempt.** On real processes, two NAT shards behind two lanes on each side were paused for 7 s, with `udp_s: 3`, while 32 flows kept sending. Every flow kept its mapping.

**What is known.** The guess does not fit well: that scenario's timeouts are 120 s in the firewall and 300 s in the NAT, both above the backlog. [FN-531](FN-531-new-flows-expire-waiting-flows.md), which was fixed later,
deleted waiting flows after two million insertions, but also only beyond their timeout. The run's counters were not kept, and it was not repeated at its size, which needs 32 idle cores.

**Test.** `test_a_sharded_nat_keeps_its_mappings_behind_a_backlog_in_lanes` passes, and needed no fix.
