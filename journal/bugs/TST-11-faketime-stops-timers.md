# TST-11: libfaketime stopped a controller's timers in the tests of clock offsets (fixed)

**Found by** a model reviewer who repeated the store's tests.

**How it showed.** In one of three runs of `test_restore_by_a_replica_with_an_earlier_clock_raises_its_generation`, a controller neither answered a read nor stopped.

**Cause.** For a timer that is already due, Asio sets its monotonic timerfd to the absolute time of 1 ns. libfaketime 0.9.10 applies its offset to that, despite
`FAKETIME_DONT_FAKE_MONOTONIC`. The timerfd of the hung process was due in 57,304 s. A real step of the wall clock does not affect a monotonic timer.

**Fix.** The tests preload a `timerfd_settime` that makes the plain system call. Their offsets and assertions are unchanged.

**Test.** In a separate program, that call set a delay of 57,262 s with libfaketime alone, and expired at once with the fix. The four affected tests passed 6 of 6 runs.
