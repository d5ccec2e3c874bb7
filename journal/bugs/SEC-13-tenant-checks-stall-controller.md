# SEC-13: one tenant's dry runs made a controller unreachable

## Found by

A model tester of access control, at 7ed4113.

## Symptom

With checks of 120,000 prefixes on 15 connections, operators' reads took up to 8.5 s, and the controller's
lease expired.

## Cause

Validation and route compilation run on the event loop, for all pending requests in one pass.

## Fix

A tenant's or read-only identity's checks, updates and views run one at a time, and wait without a thread. The
loop serves others between them. In one run of the same load, operators' reads took at most 0.2 s.

## Cost

Such a client's parallel requests queue. Many tenants together can still occupy the loop.

## Test

`test_a_tenants_checks_run_one_at_a_time` in tests/store/test_request_scheduling.py.
