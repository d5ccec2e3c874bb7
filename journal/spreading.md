# CPU load in every plan, spreading and returning

**Problem.** Only a rebalance counted CPU load. A drain promoted backups until a switch was full, which doubled one
switch's primaries and left another at 94% CPU. Nothing undid a consolidation, a drain or a repair.

## The measure

A switch's load is the lower of its [busy time](cpu-load-measure.md) and its packet thread's CPU time. The first
includes preemption and the second includes polling, so each is an upper bound. It is averaged, and divided by packet
rate. Time beyond 50 µs per packet is charged to nobody, or a state copy would make an idle vswitch look expensive.
A backup's packet counts a quarter; that share is inherited and was not measured again.

A consolidation packs the peaks of flows, packets and memory, but the present CPU load. The cost of a packet falls
with the batch size, so CPU peaks of different times do not add up. It stops at 49%, and a spread starts at 70%.
This was reasoned, not compared.

## Evenness

The old target was the switch with the lowest utilization of its fullest resource, which is blind to CPU whenever flows
dominate. A target is now the one that adds least to the sum of squared utilizations over all resources, with replica
counts as a weak resource. Promotion had been preferred to save a copy, but it needs a new backup and so saves none.
With 11 switches whose backups are all on the next two, a drain leaves the busiest within 5% of the mean.
Sorting by the primary's load instead of the moving replica's gave 5.3%.

A spread is a local search on the same sum, and takes a move only if it gains 10%. After a consolidation of 240 uneven
vswitches on 12 switches, the busiest is 4.7% above the mean (20 seeds), and a second plan is empty. It moves nearly
every vswitch once.

An automatic spread takes the whole site off standby. Taking one switch at a time would save power, but a rising load
would then cause rounds of moves on ever busier switches.

`daily-cycle.yaml` at 15% of its rates, with 60,000 flows and 70,000 packets/s of capacity per switch, one run on
a machine with a load average of 90: no packet was lost, and 10 switches were in service at the end, all that had
survived. Delays mean nothing on that machine.

## Returning

Evening the load after every failure would override placements that an operator chose. Instead a vswitch remembers its
switches from before a drain or a repair, and only those replicas return. The delay of 60 s keeps a flapping machine empty.

## A drain that does not fit

It moves nothing, because half a drain only loads the other switches. An overload after a *further* loss is a warning
and not a refusal: a busy site of four machines could otherwise never be maintained.
