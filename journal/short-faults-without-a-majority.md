# Short faults without a majority

## Problem

The [audit](audit.md#run-13) measured outages of 3.9 and 7.1 s after faults of 0.6 and 1.5 s that hit several hosts. After 300 ms
without a majority the controller fenced the set and named a survivor, and from then on only a copy could end the outage. There were three reasons:

- A running copy was never dropped for a member that had returned.
- The survivor trimmed its log, so a returning member "fell behind".
- Two backups that are cut off together elect one of themselves. They cannot undo that term, so they can never follow the former primary.

A controller cannot tell a pause from a crash, so no timeout is right. The outage should be the shorter of the fault and the copy.

## Options

| Option | Outcome |
|---|---|
| A longer timeout, or one as long as the estimated copy | Not built. It doubles the outage of a real crash, and a fault that ends just after it still costs a copy. |
| No election without a path to a neighbor | Not built. The only member with the latest log may reach no gateway (`Partition.ConstrainedElection`). |
| Return from the survivor to the backups' later log | Not built. Adjacent vswitches must return together, and after one more crash either log could be chosen although a neighbor depends on the other. |
| The survivor drops its copy for a fenced member that returns, and keeps its log | Built. It suffices when the survivor was a backup, whose log nobody can contradict. |
| **Copy first, and fence when the copy is complete** | Built, for a remaining primary. Until the fence nothing has changed, so a member that returns needs no controller either. |

A primary without a majority cannot commit its last records, and a learner normally waits for that. A *tentative* copy includes them. Only that
primary serves it, and only until it follows another, so a complete tentative learner holds exactly a prefix of one log. The ordinary comparison
of view histories then decides whether it can follow. The move is never armed before the primary is the survivor. Spin finds no violation in 2.1 million states.

A recovery also copies to one learner instead of two. In seed 1435 the second copied from the first, and traffic waited for both.

## Results

Worst delay in the simulator's `ShortFault` scenarios, in which a copy takes 3 s. The limits hold on every variant.

| Fault | Before | Limit that now holds |
|---|---|---|
| Both backups pause for 1.5 s, and the controllers are lost meanwhile | 6,029 ms | 1,600 ms |
| The site with the backups of two vswitches is cut off for 1.5 s | 3,034 ms | 1,700 ms |
| One backup crashes, and the other is cut off for 0.6 s | 3,025 ms | 750 ms |
| Either member of a set of two pauses for 1 s | 3,029 ms | 1,100 ms |

**Left.** A primary with an armed move cannot start another copy, so it is fenced after 300 ms as before. If its backups have elected meanwhile, traffic waits
for the copy. A member that returns after a fence needs a controller.

## A controller that is cut off

Seeds 886, 1902 and 4870 had been attributed to a narrow link. In all three, one controller kept its quorum but heard only the switches of its own site. The
others count as connected for 3.5 s, so it predicted from their old reports. It fenced a set that had just elected, and then fenced the survivor every 0.7 s.

| Change | Reason |
|---|---|
| A prediction counts a switch only if it has been heard since a peer began to suspect it. | The isolated member's own suspicions show which reports are old. |
| A survivor ranks first in a prediction. | Its last report may predate its epoch. |
| A controller that hears no gateway of the slice defers to the others. | Otherwise it names the isolated member of a set of two. No traffic waits if the gateways are really gone. |

Under such a one-way cut, the worst delay fell from 2,957 ms to under 150 ms.

## The audit's other two violations

- **A survivor's backups changed within its epoch,** because the view listed fenced members until they were retired. The survivor is the only member of that epoch, and
  the view now says so. Listing the former set would also be constant, but would name backups that back nothing up.
- **A rollback required its former backups,** and one of them was the paused target. It now leaves out any that has failed.

## Found by reading

The recovery of a group discards terms that may have exchanged packets. If one survivor was then lost, its two backups counted as proof although their log held
input that the neighbor had discarded. Such a log is now refused. No model or seed has reached this case, which takes five machines.

## Two time constants fewer

A repair or recovery that waits is evaluated again after the member failure timeout, instead of an interval of its own. The freeing timeout (100 ms) and the
settlement delay (50 ms) both measured how long a receiver may take to free packets, and are now one value. At 100 ms, a move under a backlog waited long enough
to overflow the ingress queue in `Node.DoesNotSkipASourceThatFlowControlHoldsBack`, so it is 50 ms. The cost is one more probe where freeing takes longer; it was not measured.
