# OPS-81: standby switches were called safe to stop

**Symptom.** A consolidation called its standby switches safe to stop, although a repair or a spread may refill them before the
operator acts. It also renewed the verdict of an earlier drain of the same machine.

**Cause.** The verdict required "not in service", which includes standby. Only a cordon prevents a placement.

**Fix.** `safe_to_stop` requires a cordon; the other emptied switches are `standby_switches`. `consolidate --cordon` cordons them in
the transaction that ends the operation. Those cordons have a list of their own, so that `uncordon --standby` returns a thousand
switches without returning a machine that is under maintenance. The option needs feature level 3, because earlier controllers
ignore the list. A first version cordoned nothing after a plain consolidation; the plan now covers the standby switches too.

Rejected: cordoning by default. A site could then neither repair beyond its reserve nor spread by itself.

**Cost.** A script that stops the switches in a consolidation's `safe_to_stop` stops none until it passes `--cordon`.

**Test.** tests/reconciler/safe_to_stop_test.cc.
