# OPS-20: a capture ended when an attachment moved or its controller paused

## Found by

A model tester of operations, at 7ed4113.

## Symptom

The command exited with 5 and said that the gateway had restarted.

## Cause

Each read went to the present gateway. The capture's idle timeout equalled the request timeout.

## Fix

A read that fails there goes to the slice's other gateways. A gateway keeps captures with the attachment's
counters, so they survive a drain. The idle timeout is 120 s, and a new capture may evict one that is idle for
10 s.

## Cost

An abandoned capture holds its 4 MiB for 120 s. As documented, it records nothing on the new gateway.

## Test

`test_a_capture_continues_after_a_move` and tests/monitoring/test_capture_errors.py
