# OPS-3: `status` reported no quorum while there was one

## Found by

A model tester of operations, at 7ed4113.

## Symptom

With the first endpoint's etcd paused, `zinnia status` exited with 5.

## Cause

`/v1/status` answers 200 without a quorum, so the client tried no other endpoint.

## Fix

The client asks the other endpoints, and returns the first answer only if none has a quorum.

## Cost

Without any quorum, the command waits for every endpoint.

## Test

`ApiClientTest.PrefersTheStatusOfAnEndpointWithAQuorum`.
