# Answers that were true once, or only in part

None of these choices has a measurable trade-off; each has a test that the first release fails.

## "Safe to stop"

The verdict was stored with the drain and shown forever. Fixing the dashboard alone would have left
`zinnia get operations` and a repeated idempotency key wrong. Rewriting old records on each uncordon
would miss a standby switch that a repair takes. The view now checks the stored list against the
present state on each read.

## Events for a dead gateway

Events were changes of the store, and liveness is not stored. Storing it would give every replica the
same events, but replicas that disagree about a gateway would overwrite each other, and a minority
could report nothing. Each replica instead samples attachments every 0.5 s, and adds its events with a
cursor that extends the store's revision by the time. After a change of replica, such an event may
repeat or be missed.

## A recreated TAP device

A restarted gateway created its device anew, without addresses, bridge or namespace, and reported it ready.

- *Make every device persistent.* A device that was moved to another namespace cannot be found again, and
  one whose attachment is deleted while the gateway is down stays forever.
- *Report every device as not ready until it is configured.* `apply --wait` would never return, because
  the device must exist before anyone configures it.
- *Leave only a recreated device down, and report that until its user sets it up.* Chosen. A TAP
  descriptor is writable only while its device is up, in any namespace, so epoll suffices.

## Traces through attachments

The controller runs the gateway's `RoutedInterface` on the stored specification. Asking the gateway would
add its neighbor cache and its client's connection, but a missing neighbor says nothing about whether it
will answer, and a trace is often run before the tenant connects.

## Two configured clusters

`lab.yaml` overrode `config.yaml`. The opposite order would send a lab's drain to production, and a note on
standard error comes too late for a script. The command now refuses until one is selected.
