# GW-529: the priority class exceeded its share (partly fixed)

**Found by** a model tester of the manual's claims, in three forms.

**Fixed: 98% instead of 75%.** The scheduler credited the priority class for each ordinary frame that it selected, also if a signal then
dropped it. A dropped frame now leaves the credit unchanged. `FlowQueues.CreditThePriorityClassOnlyForDeliveredFrames` measured 85% before
the fix, and the original case now measures 75.0%.

**Open.** The DSCP of a flow's oldest frame decides its class for as long as it has a backlog. With shards, each has a queue of its own,
so priority traffic that goes to one shard waits for seconds.
