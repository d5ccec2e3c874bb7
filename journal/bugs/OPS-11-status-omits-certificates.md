# OPS-11: `status` omitted certificates that only another controller had seen

## Found by

A model tester of access control, at 7ed4113.

## Symptom

A tenant with 5 days left called c2, and the status of c1 had no warning.

## Cause

Each controller listed only its own peers and its own TLS directory.

## Fix

Each controller keeps its certificate problems under a reserved store key, and the status merges those of the
live controllers.

## Cost

One store read per second and controller. A warning reaches the others about 2 s later.

## Test

`test_status_lists_a_certificate_that_only_another_controller_has_seen`, which times out on 7ed4113.
