# SEC-26: under a thread limit, one read hung the API

**State.** Fixed. A regression from SEC-23. The fix left SEC-28, which is fixed too.

**Found by.** A model tester of operations.

**Symptom.** With RLIMIT_NPROC at 256, no request was answered after a read-only client's first query.

**Cause.** The API's loop started all 64 threads of a pool at its first use. If one failed, the exception ended the
process or, inferred from Asio's source, its unwinding joined threads that never end.

**Fix.** `ThreadPool` begins with one thread at the controller's start, and adds one when none is idle. If that fails, it
logs a warning and the request queues. In the tester's script, the controller has 27 threads instead of 416.

**Cost.** A request may pay for the start of one thread.

**Test.** `ThreadPoolsTest.RequestsAreServedWhileNoThreadCanStart` aborts without the fix.
