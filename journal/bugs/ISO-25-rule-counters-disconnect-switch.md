# ISO-25: long load reports disconnect a switch on a slow control link (partly fixed)

**Found by** a model reviewer, from a lead of a model tester of access control.

**How it showed.** One slice had three firewalls of 4,096 rules with names of 128 bytes, and one packet for each rule. Behind a control link of 2 Mbit/s, its primary's switch
was disconnected and never registered again. Another slice's move from that switch failed. With one firewall, nothing failed.

**Cause.** Each load report, that of the Hello too, repeated every rule's counter. A controller counts only whole messages as signs of life, and closes a connection after 5 s without one.

**Fix.** Only the reply to a query has the rule counters. No controller, of 0.2.0 either, read them from a load report. The case then passed in 3 of 3 runs.

**Failed attempt.** Counting the bytes of an incomplete message kept the connection open. The reconciler still took the switch as disconnected between two reports, and the move failed in 2 of 4 runs. It was removed.

It came back with RST-58, because a long Hello that is cut off is sent again without end. The connection now stays open.

**Remainder.** While a report needs over 3.5 s, the switch still counts as unreachable. The longest remaining part lists the backends of load balancers: from the source, up to about 0.5 MB per vswitch.
Unlike the rule counters, these lists have a reader: the metric `backend_healthy`. Removing them needs a new format, such as one bit per configured backend.

**Cost.** None.

**Test.** `LoadReport.HasRuleCountersOnlyForAQueriedSlice` fails without the fix. So does `SwitchServerTest.KeepsAConnectionWhileALongHelloArrives`. `LoadReport.KnownBugRepeatsEveryBackend` shows the remainder.
