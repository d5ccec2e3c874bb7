# SEC-28: under a thread limit, idle API threads kept etcd from starting

**State.** Fixed. A regression from SEC-23, which the fix of SEC-26 left.

**Found by.** A model tester of the control plane.

**Symptom.** With RLIMIT_NPROC at 256, a controller kept about 245 threads after two bursts of 200 requests. Each start
of its etcd then failed in `pthread_create`. If it was the creator of a rebuild, all three controllers answered 503.

**Cause.** `ThreadPool` never ended a thread, and etcd shares the controller's limit.

**Fix.** A thread exits after its task if two others of its pool are idle. In five runs of the tester's script, the
controller had 33 threads after the bursts, and the store recovered. An idle timeout was rejected without a build:
a light load that wakes the threads in turn would keep them all.

**Cost.** Each burst starts its threads again. From the source, requests that are still running hold up to 400 threads
for the three client roles. A lower limit can therefore still starve etcd, for as long as such a load lasts.

**Test.** `ThreadPoolsTest.IdleThreadsExitAfterEachBurst` fails without the fix.
