# MOV-13: overload causes elections, which add load (open)

**Found by** the runs on [separate machines](../separate-machines.md): 8,939 changes of primary and 70 fences on 64 machines.

No fix was tried, and no test shows it. The simulator has no CPU time, and separate machines were not available.
