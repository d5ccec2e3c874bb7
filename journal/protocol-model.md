# The protocol model

## Problem

The first model had 8.5 million states and no violation, while the first recovery design lost state.
It treated a crash as silence, never freed a replica and checked only safety. Both faults of that design
leave a vswitch unable to continue without contradicting any record, so it could not show them.
[The present models](../model/README.md) destroy and free replicas, and check progress. They find both:

| Fault | Counterexample |
|---|---|
| `FREE_FORMER_PRIMARY` | The primary is suspected and freed. Its successor crashes before the new set commits, and the remaining replica cannot be proved complete. |
| `FREE_BEFORE_NEW_SET_COMMITS` | The same in a move: the old members are freed, and the only new member with the handoff crashes. |
| `REQUIRE_UNCOMMITTED_BASE` | A fenced primary reports a log end that never committed, and crashes. Its backup holds every commit and is refused. |

## Faults in the draft of protocol version 2

The models were written from a draft of the rules, at the same time as the code. Spin found number 8 by
itself. The others came from writing each rule down as a guard, and Spin then confirmed them: each is now a
fault switch.

| | Draft | Failure | Correction |
|---|---|---|---|
| 1 | Any message raises a replica's view | A member adopts the new epoch before it has the handoff, and the only replica that applied it crashes. Nobody can campaign. | A replica leaves its epoch only by applying the handoff |
| 2 | Silent on how a primary learns that its handoff committed | Two terms can each append a handoff to the same epoch, so inferring it from the epoch applies the wrong log | Compare histories |
| 3 | A fence covers the current and the pending set | A new member without the handoff becomes the survivor | The previous set counts too |
| 4 | The survivor's gateway generation must match | A deposed primary logs the restarted gateway's generation, which hides what the old gateway accepted | Report the committed generation |
| 5 | The survivor keeps its whole log | Nothing can follow an undecided handoff | Drop that record |
| 6 | A neighbor logs the fence; a group is decided together | A stale entry lifts the fence after an election; one fence of a group is withdrawn | Log the version; use one transaction |
| 7 | Literal records for a sender on the same machine; skip a hole when nobody has the bytes | A relay hides the sender; one crash skips a hole that the receiver has committed | Use the original sender; never skip such a hole |
| 8 | A conflict with a committed record marks a replica as lagging | A delayed message of a stale term reaches a replica part way through a catch-up | Ignore the stale sender |
| 9 | Old members ship the handoff until they hear a new primary | That primary crashes before another new member has the handoff | Ship until each member has it |
| 10 | A neighbor counts through any primary's report | The primary belongs to a term that the neighbor's own recovery discarded | Count only the recovered epoch |
| 11 | Only the neighbors' accepted views are checked | The survivor has uncommitted input from a neighbor's discarded term | Check the survivor's too |
| 12 | A fence in a neighbor's log is permanent | That neighbor's own recovery discards the term that logged it | A survivor first enforces its neighbors' fences |

## Options

| Question | Options | Choice |
|---|---|---|
| Progress | An LTL formula under fairness (not built), or one fault-free schedule from every state | The schedule. Elections are bounded, so an LTL search would report every run that has used them up. The schedule saves and restores the state vector and adds no state. |
| Messages | Channels (not built), or the sender's latest output, which stays deliverable | The latter gives loss, duplication and unbounded delay without queue states |
| Size | One search with every fault, or scenarios | Scenarios. A fault search with a fence, an election, two crashes and a gateway restart was stopped at 8 million states; the two scenarios that replaced it have 1.3 million. |
| Fault switches | One verifier each, or a run-time index | The index: 14 compilations instead of 86 |
| Compiler | `-O2` with Spin's bound checks: about 40 s, then 102,000 states/s. `-O1` without: 4 s, then 140,000 states/s (one run each, under load). | `-O1`, with an assertion on the log's capacity |
| Retention | Two wrong suspicions, a move and two crashes: stopped at 15 million states | Two changes with one crash, and one change with two |

## Wrong guesses

- The first counterexample for `FREE_FORMER_PRIMARY` came from the progress schedule, which fenced again
  instead of letting a live survivor start. A found fault proves little until its trace has been read.
- `APPEND_AFTER_HANDOFF` was not found while followers applied one record at a time. It needs a batch.
- `SURVIVOR_KEEPS_HANDOFF` was not found while the progress check ended at the naming of a survivor.
  It now runs the move that follows.
- A survivor that hands off before its backup holds its whole log was expected to lose records.
  It does not (4.0 million states, safety only), because the previous set still counts. The rule has no switch.

## Larger searches

Run once each, on a loaded machine. None found a violation.

| Scenario | `CPPFLAGS` | States | Time | Memory |
|---|---|---|---|---|
| `ADJACENT_VSWITCHES` | `-DMAX_VERSION=2` | 5,527,792 | 39 s | 0.5 GB |
| `DISJOINT_MOVE` | `-DMAX_ELECTIONS=1` | 2,806,440 | 46 s | 1.0 GB |
| `ELECTION` | `-DMAX_ELECTIONS=4` | 5,479,138 | 42 s | 1.3 GB |
| `FENCE` | `-DMAX_ELECTIONS=2` | 15,311,886 | 140 s | 3.4 GB |
| `FENCE_MOVE` | `-DMAX_ELECTIONS=1` | 28,237,132 | 350 s | 7.3 GB |
| `FENCE_PAIR_MOVE` | `-DMAX_FENCES=2 -DMAX_DATA_RECORDS=0` | incomplete: stopped at 32 million | 398 s | 9.4 GB |
| `FENCE_TWICE` | `-DMAX_ELECTIONS=1 -DMAX_DATA_RECORDS=0` | 7,211,421 | 54 s | 1.8 GB |
| `SHARED_MACHINES` | `-DMAX_CHANGES=2` | 10,124,604 | 42 s | 0.8 GB |
