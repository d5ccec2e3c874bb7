# MOV-1631: a drain that fits failed at 65% utilization

**Symptom.** In `drain-fragmented-capacity.yaml`, one replica needs 40% of a switch and every switch is 65% full. The drain failed with "no switch in service has the capacity", and moved nothing.

**Cause.** The plan placed only the drained switch's replicas.

**Fix.** For a replica that fits nowhere, `Defragmentation` takes the switch of its site that lacks least, and moves other replicas off it: the smallest that suffices, or else the largest, repeatedly.
It keeps every switch's headroom if it can, and otherwise fills them. The dispatcher already defers a move until its target has capacity, so the plan needs no dependencies.

**Cost.** Five more moves in that scenario, 11 in all. One would have sufficed, but would have left a switch full. A replica of a vswitch that the drain itself moves is never displaced, so a site of four machines,
where that is most of them, gains little.

**Test.** `DefragmentationTest`, two of whose cases fail with the former planner. On real processes the machine was safe to stop after 0.19 to 0.21 s in three runs.
