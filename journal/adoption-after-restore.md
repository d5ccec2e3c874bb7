# Adopting placements after a restore

## Problem

A restore raises the generation, which prefixes every version. The first write to an old vswitch
record would therefore outrank the switches' placements and name a former replica set. The present
replicas would free their state.

## Options

Compared by reasoning. The chosen one is tested with fake switches and on a cluster.

| Option | Drawback |
|---|---|
| Take the newest placement after a fixed wait | A deposed primary that connects alone wins. |
| Wait for every switch | One dead switch blocks every vswitch, and the backup does not list the switches that joined later. |
| Wait for the primary and one backup of the newest known placement | Chosen. A later set needs the primary or all backups, so one of the two would know of it. |

A dead primary defeats that rule. After an ordinary rebuild the store lost no write, so it proceeds
after 3 s. After a restore it waits for every registered switch or for an operator.

A placement in the middle of a move is sealed, because recovery already handles every stage and the
move's record is gone. Link generations are 32-bit counters that the backup also rolls back, so the
next one is taken above the store's generation.

Endpoints that the store lacks are left running and reported. Deleting them would destroy state on the
word of a store that is known to be old. Adopting them needs the specification, which switches lack.
