# OPS-52: a trace gave a new subscriber another NAT address

## Found by

A model tester of clients, at a5a48f8.

## Symptom

The real packet got another pool address than the trace showed.

## Cause

The choice depended on the port and the batch count.

## Fix

The first address tried is a keyed hash of the subscriber's address. The others stay random, so that a
subscriber whose address is full can reach the whole pool. A model tester found that a move still changed the
address, because each replica had its own key. The key is now the function's ID; that of ports stays secret.

## Cost

A returning subscriber tends to get its former address.

## Test

tests/monitoring/test_trace_nat_address.py
