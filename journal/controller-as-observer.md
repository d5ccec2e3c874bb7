# The controller as an observer of elections

## Problem

In protocol version 1 the controller made every failover: it sealed the replicas, proposed a set and recorded
their vote. It freed a former primary before the new set had committed, and recorded an uncommitted log end as
the required base. Both lost state. With its heuristics for stalls and late reports it needed 19 time constants
that are now gone. Version 2 elects inside the replica set, which leaves the controller four jobs: record, repair, free, and
recover a set without a majority. Three time constants remain for failures.

## When to fence

A fence goes to the neighbors too, so a wrong one stops a working vswitch.

| Option | Outcome |
|---|---|
| Fence when a member lacks a majority and no primary is heard; withdraw when a neighbor has accepted a later term | Rejected on a counterexample. Cut a site off from the controllers and from one remote backup. That backup lacks a majority, and the primary keeps its term, so no neighbor ever reports a later one. A gateway that the controller still reaches would enforce the fence for the whole partition. |
| Fence only when at most one member can still commit | Cannot recover a primary whose backups both died silently, which version 1 could. |
| **Run the survivor rules on the present reports, and fence only if they predict a decision** | Chosen. The prediction and the decision are one function with two kinds of evidence. The same function names the awaited machines in `zinnia status`. |

A prediction may be wrong, because a dead switch counts as connected for 3.5 s. The fence is then withdrawn.

## Which sets may have committed

The first draft asked only for the current set and an armed move's. But a set is recorded as soon as one
replica reports the handoff, so its own members may all lack the end of the previous epoch. Requiring the
survivor to hold the handoff is safe and stalls after one crash: `{P,A}` hands off, A applies and reports the
handoff, and crashes. The record therefore keeps the previous set until its members are freed.

Spin found a further loss when adjacent vswitches recover one after the other: the deposed primary of the second
may hold uncommitted input from a term that the first one's recovery discarded. Each record therefore keeps the
ranges of views that its recoveries discarded.

The most recent log is not always the best survivor. A primary of a set of two that reaches only the
controllers would be named, and could never get a backup. Replicas that are cut off from every live sender are
left out first. That equals a lost answer, so it is safe whenever the rest suffice. One such sender was enough
at first. Two adjacent sets on the same two switches then swapped survivors repeatedly while that path was cut.

The simulator found three mistakes that the reconciler's fake switches could not show. A survivor's learner was
told to copy from a fenced backup, which never serves. A learner was named survivor although it lacked the
outputs. And a repair chose two dead switches in turn, for an outage of 2.4 s, because their only observer had
stopped probing them: a long suspicion now counts until the suspect sends a report.

One case that version 1 recovered now waits: a primary that loses both backups *and* a gateway. Version 1 had no
elections, so a live primary was proof enough. Now the backups may have released packets through that gateway.

## Starting 300 repairs

Each move rewrites the record of the switch on which it reserves capacity, so that reservations conflict. With
one transaction per repair, all repairs of a lost machine chose the same emptiest switch and ran in series.
Measured on the reconciler's virtual clock, with 300 primaries on one switch and two spare machines:

| Design | Time per transaction | Protected 5 s after the loss |
|---|---|---|
| One transaction per repair | 20 ms | 228 of 300 |
| **Up to 64 repairs per transaction, planned against each other** | 100 ms | all |

Dropping the reservation was not built: concurrent repairs would all choose one switch and overfill it.

## Adopting a slice that is newer than the backup

Applying its file again allocated new IDs, so the duplicate could not open its ports and the original blocked
every drain. Sending whole specifications and keys in the Hello would adopt it without the file, but makes
switches a source of configuration and secrets, and each Hello as large as all their rules. Instead each
placement carries only names and IDs, which the switch already echoes. The operator's file supplies the rest.
The slice gets a new key. A first version also gave its attachments a new link generation, and lost 11 packets
in one run; the generation now comes from the primary's report.

## The upgrade

Carrying flow state across the versions needs version 1 replication code in the new switch. It was not
built. Since no version 1 process can join a version 2 set, converting a record only has to keep naming the
old members; the ordinary rule for restarted replicas does the rest.
