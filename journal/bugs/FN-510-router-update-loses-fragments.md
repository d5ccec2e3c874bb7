# FN-510: adding or removing a router loses waiting fragments

**Found by** a model tester of the clients' record.

**How it showed.** 51 to 70 of about 4,200 datagrams ended as `fragment_timeout`.

**Cause.** The key of a fragment had its port's index without a router, and a hash of the name with one.

**Fix.** A fragment of `inside` or `outside` joins a datagram under either ID. Changing the IDs instead would have lost the fragments that wait during an upgrade.

**Cost.** One more lookup for each fragment.

**Test.** `SurvivingStateTest.FragmentsSurviveAddingAndRemovingARouter` fails without the fix.
