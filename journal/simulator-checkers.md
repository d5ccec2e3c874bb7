# Checkers that state the promises

## Problem

The simulator's first checkers read the switches' memory and the placements. The durability checker
accepted a state loss whenever the recovery's own rule called for one, and the delivery checker excused
every output that a deposed primary held. Seeds 1 to 500 passed with 1,964 state losses and 170,849 lost
packets. A scripted run showed that a 60 ms pause and one crash destroy committed state, which no seed
had reported.

## Decision

The checkers now know only the injected faults and what clients can see
([manual](../docs/simulator.md#checkers)). On the protocol of release 0.1.0, seeds 1 to 500:

| | Former checkers | New checkers |
|---|---|---|
| Moves | 51,482 | 51,399 |
| Failing seeds | 0 | 68 |
| State losses without a double fault | not distinguished | 16, in 16 seeds |
| Packets lost outside a fault window | not distinguished | 37,047, in 52 seeds |
| Seeds that stall although a majority reaches the gateways | not checked | 10 |

The seeds' contents differ between the columns, because the new ones also have bursts, narrow links, slow
readers and small MTUs. Of the first 43 scripted scenarios, 24 failed. They went into
`known_failures.cmake` unchanged.

| Scenario | Result on that protocol |
|---|---|
| A 60 ms pause, then the successor's crash | `StateLost`, 340 packets lost |
| A backup's crash, and the primary's 0.9 s later | `StateLost`, 626 packets lost |
| 2 s without a path to the gateway, then a crash | 4,000 packets lost |
| A 100 ms pause behind a backlog | 2,249 packets lost |
| A move over 12 ms while the tenant does not read | 7,010 packets lost |
| A move to a target that cannot reach a gateway | commits, 1,744 packets lost |
| A move onto a path with an MTU of 1,300 or 1,380 | stalls for the fault's 10 s, 1,729 packets lost |
| One and 24 moves behind a backlog | 2.5 s and 10.4 s of delay; under 1.3 s without |
| A crash without controllers; with a 450 ms store | outages of 16.9 s and 1.7 s |

The same checkers then ran on the replacement protocol without a change. Their first run found an
unbounded ingress queue and repairs that never left the copying phase.

## Options and wrong guesses

- **When protection has returned.** The API's health alone is wrong after a silent crash, and a restarted
  switch has the same name. Each simulated process therefore announces its own memory capacity, so that
  the `SwitchView` shows which one is registered.
- **Double faults hid too much.** With unrestricted crashes, 100 seeds had 1,087 excused state losses.
  Half of the seeds now crash a host only while every slice is protected; 500 seeds have 1,589.
- **Views are not snapshots.** A controller's cache runs ahead of its watch by its own writes. The
  tenant learned of a `StateLost` after the first new translation, a false violation. A client that
  missed revisions also blamed a move for a later failover, in 2 of 500 seeds.
- **Release before commit is nearly invisible at random.** The gateway retransmits the input, the
  successor recreates the state, and the link discards the second output. Only a differing NAT port
  showed it, in 1 of 80 and 1 of 100 seeds. A scenario that cuts all hosts from each other shows it in
  every run.
- **The comparison with and without moves first found nothing** in 57 seeds, because a fixed load either
  overflowed without moves or left the queues empty. It now puts the narrow link between the gateways
  and all hosts, and shrinks the bursts only until the run without moves is lossless: 6 of 40 seeds fail.
  With the moves switched off, jitter alone then failed 1 of 60 seeds, so two runs must be lossless.

## Cost

Faults without an effect on clients are no longer seen. A snapshot chunk that restores an expired entry
passed 100 seeds and three scripted attempts; `StateStoreTest.ReplicasAgree*` catches it. A forwarding
entry that goes back caused no new kind of violation in 80 seeds. The simulator also no longer checks
which switches receive a slice's keys.
