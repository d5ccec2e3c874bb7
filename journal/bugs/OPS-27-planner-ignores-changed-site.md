# OPS-27: the planner ignored a changed `site`

## Found by

A model tester of the operator's tools, at 7ed4113.

## Symptom

Drains and returns put a primary in its former site.

## Cause

A drain exempted the present site, and a return did not know the field.

## Fix

Both apply it whenever they move the primary.

## Cost

This fix caused OPS-33 and OPS-34, whose fixes replace parts of it.

## Test

`PlanningTest.DrainsAndReturnsKeepAPrimaryInItsChangedSite`.
