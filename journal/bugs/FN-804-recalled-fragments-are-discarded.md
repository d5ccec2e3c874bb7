# FN-804: an update loses datagrams with over 128 waiting fragments

**Found by** a model tester of [FN-603](FN-603-refragmented-datagram-is-dropped.md)'s fix. 20 datagrams had sent 199 of 200 fragments when an update replaced the attachment's link. None arrived.

**Cause.** A gateway sends recalled fragments again in reverse order, and a fragment beyond the 128th had to follow received data.

**Fix.** It may also directly precede received data. That covers senders that transmit the last fragment first, too.

**Cost.** None.

**Test.** `RefragmentationTest.ManyFragmentsMayArriveInReverseOrderBeforeTheLastOne` fails without the fix.
