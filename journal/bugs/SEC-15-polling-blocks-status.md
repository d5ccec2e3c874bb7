# SEC-15: without a quorum, polling blocked `status` and `/metrics`

## Found by

A model tester of crashes and hangs, at 7ed4113.

## Symptom

With 400 tenants reading every 5 s, `/metrics` took about 20 s, and `zinnia status` timed out.

## Cause

Each read occupied one of 64 threads for 3 s, and all routes shared one queue.

## Fix

The status and the metrics have 16 threads of their own. Once a read has failed, a read's time in the queue
counts towards its 3 s. In one run of the same load, `/metrics` took 1.5 s, and a read at most 4.2 s.

## Cost

16 more threads.

## Test

`test_status_answers_before_queued_requests` in tests/store/test_request_scheduling.py, and
tests/controller/scheduling_test.cc.
