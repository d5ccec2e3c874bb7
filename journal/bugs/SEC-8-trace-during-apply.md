# SEC-8: a trace during an update crashed the controller

## Found by

A model tester of crashes, at 7ed4113.

## Symptom

SIGSEGV when a read-only client traced from an attachment that a concurrent `apply` added.

## Cause

`trace_frame` read the slice and its endpoints' locations in two calls to the event loop. It checked the
attachment's name against the second, and looked it up in the first.

## Fix

One call reads both. The handlers of captures, flows, mappings and statistics also make several calls, but
they look each endpoint up again by ID and report its absence.

## Cost

None.

## Test

`TraceTest.UsesOneVersionOfASliceWhoseAttachmentIsBeingReplaced` in tests/controller/trace_test.cc replaces
the attachment between any two calls. It ends with SIGSEGV without the fix.
