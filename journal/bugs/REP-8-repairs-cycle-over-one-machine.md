# REP-8: repairs cycle over the switches of a partitioned machine

**Found by** a model tester of the clients' record.

**How it showed.** After the tunnel cut of a machine with eight switches, 28 repairs in 40 s all went to that machine.

**Cause.** A failure excluded one switch for 5 s, in the memory of the controller replicas that had seen it. Five attempts outlast that.

**Fix.** The vswitch's record lists its failed copies until it is protected again. The next learner is on a machine without a failure, or else on the one that failed longest ago.
Two failed machines of a remote site count against that site. At equal distance, the machine of an unreachable backup comes last.

**Cost.** After a failed copy, a backup may go to another site although a further switch of the failed machine would work.

**Tests.** `ProtectionTest.FailedCopyCountsAgainstEverySwitchOfItsMachine` and `RepairsTryEveryMachineBeforeRepeatingOne` fail without the fix.
On real processes, one repair ended the outage after 0.4 s.
