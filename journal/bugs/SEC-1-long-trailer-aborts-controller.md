# SEC-1: a long trailer aborted a controller

## Found by

A model tester of access control, at 7ed4113.

## Symptom

One chunked request with a trailer field of 70,000 bytes ended a controller with `std::length_error`, under
any client certificate.

## Cause

Beast's `header_limit` does not cover trailers, and Beast throws for a field above 64 KiB. Nothing on the
thread of the HTTP loop caught that. The supervisors' port uses the same connection class.

## Fix

The connection's read buffer has a maximum of 16 KiB. The parser consumes a trailer or a chunk's size line
only in one piece, so a longer one fills the buffer and gets 431.

Two related changes: an exception in a function that a handler runs on the event loop now fails that request
with 500, instead of ending the process. And a reply callback hands its reference to the connection over to
the loop, so that a handler thread never destroys a stream while that stream's timer runs. That race was
inferred from the source; it was not reproduced and has no test.

## Cost

A body is read in pieces of 16 KiB instead of up to 64 KiB.

## Test

`RequestLimitsTest.RefusesALongTrailer` and `AnExceptionOnTheLoopFailsOnlyItsRequest` in
tests/controller/request_limits_test.cc. Both abort without the fix.
