# TST-502: in the simulator, one lane's fault excused all lanes, and no meter of lanes or routers was checked

**Found by** a model's review of the history.

**Fix.** `LaneFaultWindows` keeps a window for each gateway that a fault hits. A loss is excused only if the packet entered at that gateway, or may have been queued for it.
The record does not show a lost packet's egress lane, so the checker takes a witness: the flow's last packet that arrived before the fault. If that left through another lane while both were in use,
the flow stays there until that lane is drained or fails. Without a witness, the loss is excused.

`check_meters` compares each vswitch's meter with the record in seeds with `--lanes`, `--vxlan-lanes` and `--routers`.

**Wrong guesses.** A margin of 1 s around each change of the tenant's lanes excused nearly everything, since a lane leaves 350 ms after its fault. The use of a lane now ends at the request of its drain.
Five scenarios then reported a doubled count. Their packets return to their own attachment, and pass the meter's port twice.

**Result.** In 30 seeds, the loss of 65% of the delivered packets would now be a violation with `--lanes`, and of 84% with `--vxlan-lanes`. The stricter checkers found no bug in CI's seeds.

**Tests.** `LaneCheckers.*` forge a loss on another lane, and a wrong meter.
