# TST-502: one fault excused every later loss of a simulated router (one of several exemptions)

**Found by** a model's review of the history. In runs with `--routers`, a gateway's crash excused its flows until the seed ended, and a double fault all flows.

**Fix.** Each flow's window ends when a packet arrives that was sent after the crash or the repair, as for the other slices.

**Result.** The stricter checker found no loss in 100 seeds with `--routers`, 30 with `--site-diversity`, and 8 each with `--shards` and `--transfers`.

**Test.** `Checkers.EndAGatewaysFaultWindowAtTheNextDeliveryThroughARouter` forges a loss after the window.

**The default ingress queue.** Seeds with `--standbys` set `queue_delay_ms` to 0, because a managed queue reorders different flows. `--managed-queues` keeps the default, with one flow per slice.
Seeds 1 to 110 had no violation and no `queue_delay` drop at their gateways' last processes. Several flows would need a checker that orders each flow and attributes drops from the longest one.

**Remaining.** `StateLost` is accepted after any two crashes of a set, and the lab and the feature audit excuse all lanes for one lane's fault.
