# ISO-1852: programs exceeded their slice's bit rate

**Symptom.** With `bits_per_s` of 10M, one program turned 6 Mbit/s of input into 3 Gbit/s of egress. Two programs that answered each other kept 2.8 Gbit/s circulating.

**Cause.** Rates are policed at the ingress only, and no built-in function adds much to its input.

**Fix, for the first half.** `ProgramThrottle` charges what a turn's output exceeds its input by, at `bits_per_s`, and holds the input meanwhile. A drop would have lost packets
behind each pause. A hold lasts at most 1 s, so a very low rate still admits one turn per second. With turns of up to 4 MiB that gave 16.8 Mbit/s on real processes under a limit of 10M,
so a program's turn now ends at 512 KiB, which gives 10.2. Other vswitches pay nothing.

**Open.** Packets that circulate add no bytes. Charging all output needs the rate that the vswitch may rightly receive, which depends on the attachments and contracts behind each port.

**Test.** `ProgramRateTest.AProgramAddsAtMostTheBitRateOfItsSlice`. `test_two_programs_that_amplify_each_other_stop_no_move_and_no_other_tenant` covers the storm.
