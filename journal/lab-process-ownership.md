# How the lab owns its processes

## Problem

A lab starts up to thousands of daemons, pauses some of them, and may itself be killed. Many labs run
at once under `ctest`. Nothing may be left running, and no two labs may pick the same port.

## Choices

These were reasoned out, not benchmarked against each other.

- **`PR_SET_PDEATHSIG` with SIGKILL**, not a signal handler or a PID file: it also works when the lab
  gets SIGKILL and when the child is stopped. The signal fires when the parent *thread* ends, and
  faults restart daemons from short-lived threads, so one permanent thread starts every child.
- **`vfork()`**, not `fork()`: the generator lives in the same process, and a restart must not copy its
  page tables in the middle of a measurement. The first version called `clone(CLONE_VM | CLONE_VFORK)`. The
  thread sanitizer takes that for a fork, and then reported false races in 8 of 9 system tests.
- **One loopback address per lab**, locked by an abstract socket, not ports found by binding port 0
  and closing it. Those can be taken before the daemon binds them, and again while it restarts.
- **A shell that waits on a pipe** removes the tmpfs directory, which the kernel would not.

310 switches and 3 controllers were ready in 1.8 s on a busy 32-core machine.

## Wrong guesses

- The test of "no release while all backups are paused" first waited for the primary to process 1,000
  more packets. That never happens: a primary stops reading input while a commit is overdue. The wait
  lasted until the controller replaced the unreachable backups after 30 s, and packets then rightly
  flowed. The test now waits for one processed packet and for 2,000 more to be sent.
- The test for leftover processes looked for an inherited environment variable, and its own count of
  running daemons showed that it missed etcd, which gets an empty environment. It now looks for the
  lab's loopback address in command lines.
- For the handoff without controllers, a first draft paused the source during a rate-capped copy. It
  was dropped before it ran, because it depends on the copy outlasting the test's own steps. A TCP
  proxy now holds the armed placement until the controllers are paused, so no order is left to timing.
