# Rollouts

**Problem.** Rolling one site took a script and 40 commands. The first job of a replacement is to upgrade a cluster whose controllers all run 0.2.1,
and to roll back to it, so it can use nothing that 0.2.1 lacks.

**Decision.** `zinnia rollout` is a client of the level 2 API. The alternatives below were compared by reasoning, and not built.

## Where the claims and the progress live

| Option | Verdict |
|---|---|
| An operation that the controllers run | 0.2.1 cannot, and a controller must not run an operator's shell command. |
| A lock route in 0.3.0, with a fallback for 0.2.1 | Two mechanisms, and the weaker one would run the first upgrade. |
| A local state file, with cordons as locks | Controllers have no cordon. Two rollouts on one machine uncordon it under each other's command. A file cannot know that a rollback has undone its machines. |
| **Empty `configure` operations, with the record in the idempotency key** | Chosen. It is the only durable, linearizable write of 0.2.1 that changes nothing. It costs three records for each machine, which share the history's limit. |

A run writes its claim, reads all claims, and withdraws on a conflict. A lease would have needed a record every few seconds, and its expiry would
let a paused run and its successor overlap. A claim therefore ends only with a record. Its run ID has the host and the process ID, so the usual
resumption after a kill needs no flag. A failed machine keeps its claim, because `ssh HOST reboot` can fail just before the machine stops.

## What protects the majorities

The drain protects the vswitches: the command runs only while the controller's present verdict is "safe to stop". Nothing similar exists for the store.

- 0.2.1 does not say on which machine a controller runs, so two reboots in two sites could stop two controllers. Without `--controller-machines`, every machine counts as a controller's.
- `status` lists a stopped controller as reachable until its lease of 2 s expires. The rollout asks each endpoint for a quorum instead.

## Knowing that a process has restarted

`reboot` exits before anything stops, so "connected" can describe the old process. Waiting for a disconnection misses a short restart, and the version does not change in a reboot.
A switch raises `SwitchRestarted`. A controller has no such event, but answers an event cursor from before its start with `incomplete`.

A wrong guess: that every read advances the store's revision, so that the previous poll's cursor would always precede a restarted controller's snapshot. Reads write nothing,
and the fifth test waited for ever on an idle cluster. The rollout now writes a record just before the command, and keeps its cursor behind the last event.

A controller that reloads the store without restarting gives the same answer. If that happens between the command and a delayed reboot, the rollout continues too early.

## Results

`tests/namespaces/rollout_test.py` wraps the lab's programs in a restart loop, so the lab knows of no fault and exempts no packet. Two more gateways
in network namespaces carry floating VXLAN addresses.

| Run, 12 tenants | Lab packets sent and delivered | Captured packets of Linux hosts | Lost flows |
|---|---|---|---|
| Upgrade and finalization | 126,255 | 16,984 | 0 |
| Upgrade and rollback | 186,093 | 33,909 | 0 |
| Upgrade with a killed machine | 194,454 | 34,564 | 0 |

The first run at the full 1M packets/s shared 32 cores with a load average of 50. The fabric delivered under half of the rate before the first drain, the three largest tenants
lost 15.3M of 241M packets as `queue_full`, and the lab called the run invalid. The rollout finished, and neither a flow nor a packet of the Linux hosts was lost.
