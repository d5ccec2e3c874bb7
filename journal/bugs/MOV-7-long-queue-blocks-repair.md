# MOV-7: a router with a full port queue was never repaired

**Found by** the model testers of replication and of the clients' record.

**Symptom.** With about 250 MB queued and a path of 500 Mbit/s, each repair aborted with "the source did not hand off in time", and started again.

**Cause.** A handoff waits until the learners have the retained outputs, and the 5 s of the armed phase ignored that progress.

**Fix.** The primary reports how many bytes it has yet to log. Each new minimum restarts the timeout. This needs a new switch and a new controller.

**Cost.** A status report for each step of that progress.

**Test.** `RepairProgress.OutlastsTheArmedTimeoutWhileAQueueIsLogged` fails without the fix.
