# Fresh API reads and exact drop totals

## Reads

Each controller replica answers from a cache that a store watch fills. A client that writes through
one replica and reads from another must see its write.

| Option | Result |
|---|---|
| Answer from the cache | Wrong. `ReadsOnOneReplicaSeeWritesOnAnother` failed in 3 of 3 runs, with 6 stale reads in 90. |
| Write a barrier key and wait for the watch to return it | The first version. Correct, but each poll of a view is a Raft log entry. Replaced before it was measured. |
| Read the revision with `check_quorum()` and wait for the watch | Not built: after a rebuild revisions restart, so a cache of the old generation would appear to be ahead. |
| An empty transaction, fenced by the generation | Wrong. etcd evaluates it locally, so with two of three replicas paused the third reported a quorum and served reads. |
| The same with one range operation | Chosen. Linearizable, and writes nothing. |

`MinorityRefusesChangesAndStillReportsStatus` fails if the range operation is removed.

## Drop totals

The lab accounts for denied packets with a slice's drop counters, so they must be exact across moves.
Querying only the present primaries would leave a former primary's count up to one load report old.
The controller therefore queries every switch process that has reported the slice, and keeps the
highest value per process, endpoint and reason. The first version kept one sum per process: deleting
a vswitch would have lowered that sum and hidden later drops behind the old maximum.

## Two processes with one switch name

Registering the later process declares every replica of the earlier one lost, so a mistyped `--name`
would cost a failover. The controller refuses the later process while the earlier one is connected,
unless both have the same tunnel address: then it is a restart whose old connection has not yet
timed out.
