# The packets of a move

**Problem.** A tenant had only our word that a move had lost nothing.

| Option (compared by reasoning) | Verdict |
|---|---|
| The slice's counters in the load reports around the move | Gateways report at different times, so in and out differ by up to 1 s of traffic in a lossless move. |
| Markers through all links, for a consistent cut | Exact for the slice, but a new record type in every stream, function and shard. |
| Counts of the moved endpoint at its source and its target | Exact, and a vswitch's balance. But a pause drops packets at the ingress gateway, so alone they would show zero drops for a lossy move. |
| **Those counts, and the slice's drops from the load reports** | Chosen. A window that is too wide can only overstate drops. |

Nothing is added for each packet: a switch subtracts its counters, and sends one report. The controller adds the result in one more write after two load reports of each
of the slice's hosts, so no move waits for it. A missing report leaves the counts absent; they are never estimated.

An attachment's pause is measured on two clocks. Each gateway adds the time in which it considers itself the location and may not write. The parts overlap by one message, so the sum errs upwards.

Left unknown: the pause of a lane, whose flows wait in the client and at the vswitch, and the counts of a split or merge.
