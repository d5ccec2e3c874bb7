# The isolation scenario

## Problem

The checker had seen only firewalls and meters. With a router, each unsolicited packet draws an ICMP
error, which counted as a corrupted packet.

## Decision

The checker now parses the quoted packet. It accepts an error with valid checksums that is addressed
to the sender of an intact tag, and still reports the tag of another tenant. Changed MAC addresses were
expected to need an exception too, but no function changes them, so that check stays.

## Runs

`scenarios/isolation.yaml`, on 12 cores with the default failure timeout.

| Run | Result |
|---|---|
| 1 | Shared its cores with a cluster of 2,000 switches. Delays reached 38 s and moves aborted; stopped after 170 s without a verdict. |
| 2 | The same neighbor started during the run. Stopped by a limit of 110 s before the final probe, without a verdict. |
| 3 | Passed: 200 of 200 moves committed, 61.2M packets sent, none lost or delivered to another tenant, and 109,060 flows intact. The flooder's 54.3M excess packets matched the drop counter exactly. |

The scenario was the same in all three. In run 3 the rest of the machine was overloaded: the one-way
p99 was 12.8 ms, and the controller started 3 moves of its own.
