# TST-502: one fault excused every later loss of a simulated router (one of several exemptions)

**Found by** a model's review of the history. In runs with `--routers`, a gateway's crash excused its flows until the seed ended, and a double fault all flows.

**Fix.** Each flow's window ends when a packet arrives that was sent after the crash or the repair, as for the other slices.

**Result.** The stricter checker found no loss in 100 seeds with `--routers`, 30 with `--site-diversity`, and 8 each with `--shards` and `--transfers`.

**Test.** `Checkers.EndAGatewaysFaultWindowAtTheNextDeliveryThroughARouter` forges a loss after the window.

**Remaining.** `StateLost` is accepted after any two crashes of a set, and the lab and the feature audit excuse all lanes for one lane's fault.
