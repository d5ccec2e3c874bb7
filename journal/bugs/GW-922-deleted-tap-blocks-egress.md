# GW-922: a TAP device that was deleted during a wait stopped its attachment for good

**Found by** a model tester of clients. It is a regression of [GW-600](GW-600-tap-backlog-overflows-next-hop.md). No frame reached the recreated device, and the slice blamed a healthy path.

**Cause.** Only the blocked port's writer ended `is_egress_blocked_`, and the deletion destroyed that writer with its unwritten frames.

**Fix.** Any change of a port's status ends the block, which also covers a VXLAN port that is replaced. The writer's frames count as `attachment_down`.

**Cost.** None.

**Test.** `test_output_continues_after_a_deletion_of_the_device_during_a_wait` in `namespaces.tap_backlog` times out without the fix.
