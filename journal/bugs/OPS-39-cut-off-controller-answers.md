# OPS-39: a cut-off controller invented `attachment_down`, and waits stayed with it

## Found by

A model tester of clients, at a5a48f8.

## Symptom

With one control link cut, every trace reported a drop, and `apply --wait` and `rotate-key` timed out.

## Cause

The trace took any attachment that was not ready for a closed port. A reply with status 200 kept the client at
its endpoint.

## Fix

A drop needs an error from a reachable gateway, or a suspicion by the linked vswitch's confirmed primary while
no controller reaches the gateway. Anything else is 503. Both waits change their endpoint every 3 s.

A first attempt accepted any switch's suspicion. In the partition of OPS-38, that of the deposed primary still
gave `attachment_down`.

## Cost

A trace gives 503 until a dead gateway is suspected, and while an attachment is starting or degraded. A wait of
over 3 s may spend a request timeout at a paused controller.

## Test

tests/monitoring/test_partial_answers.py. `TraceTest` expected a trace to succeed without a gateway, and now
expects the 503 that names the attachment.
