# MOV-832: on an overloaded machine, a narrow path can pass a capacity proof (open)

**Found by** a model's runs of [MOV-831](MOV-831-slices-prove-a-new-gateway-alone.md)'s fix, on 20 cores with about 90 runnable threads.

**Symptom.** A new gateway behind `tbf rate 20mbit burst 16k` joined with a share of 30 Mbit/s, within 8 repetitions of its proof, in 7 of 11 runs. With a higher scheduling priority it was refused in 3 of 3.

**Cause** (inferred). The receiver times the padding when its thread reads it. After a stall, a train seems to have arrived at once. A refused lane repeats its proof each second, so one false result suffices.

**State.** No fix was built, and it has no test. The next thing to try is the kernel's receive timestamps.
