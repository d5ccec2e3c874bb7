# A packet that crashes a function

## Problem

A sender retains input until it is committed, and sends it again to each new primary. A packet that crashes a function
would therefore stop the primary, then its successor, and with it the majority. Every other vswitch with two replicas
on those switches would stop too. This followed from the design; no built-in function is known to crash.

## Options

| Option | Result |
|---|---|
| Log each batch's range before processing it | Not built. It adds a round trip to every packet, and a successor cannot tell a crash from a power loss, so every failover would drop a batch. |
| A successor processes inherited input one packet at a time, with such a record | Not built. It finds the packet only by crashing a second switch. |
| Functions in their own process | Not built. Tables would have to be shared with it, so a stray write would still reach them. |
| Catch every fault, undo and continue | Refused. A write that faults may be the last of many that did not, and the undo log covers only writes through `Table`. The process would serve all its slices from corrupt memory. |
| Always stop, after naming the batch to the backups | Safe, but each packet costs a process, and a tenant can send them faster than switches restart. |
| **Classify the fault, and do one of the last two** | Chosen. |

## Design

`FaultGuard` wraps each call of the functions, for packets, timers and traces, in `sigsetjmp` and `try`. It saves no
signal mask, so it makes no system call.

- **Contained:** an exception; and, in the program's own code, a faulting read, a write through a null pointer, a
  division by zero or an illegal instruction. `GuardedPipeline` undoes the tables and drop counters, restores the
  frames, recreates the functions and retries the batch one packet at a time. Each fault ends the slice's turn. Timers
  that fault are retried once a second.
- **Fatal:** any other write, a stack overflow, a non-canonical address, `std::bad_alloc`, any fault in a shared library,
  and every abort. The allocator reports corruption by aborting, as `ZINNIA_CHECK` does, and a signal handler cannot
  tell those from a function's own `assert`. The switch discards its queued datagrams, sends its backups a `Quarantine`
  with the batch's input range eight times, and aborts. The successor drops that range without running a function.

Two changes elsewhere were needed. `Table::insert_entry` reads its arguments before it changes the index, because the
undo finds an index entry by the slot's key. A batch whose outputs are logged literally is now also copied before
functions edit it, or the retry would decrement a TTL twice.

## Measurements

A guarded empty call takes 5.2 to 5.6 ns (five runs). The cost in `node_benchmark` could not be resolved on a loaded
machine: the minima of alternating runs were 3.6, 4.0 and 7.4 us per packet without `GuardedPipeline`, and 3.8, 4.3, 4.6
and 8.0 us with it. The added copy was not measured.

`tests/function_faults` runs switches whose meter crashes after it has written an entry. Of 99 packets, the four with a
faulting read or an exception are dropped, and the other 95 arrive and are metered once. A faulting write or an abort
stops one switch. That test fails without the `Quarantine`, and two node tests fail without the undo.

## Limits

- A faulting read can be the effect of an earlier stray write that did not fault. Nothing detects such a write.
- Each packet with a fatal fault stops one switch, so two of them before the repair lose the majority.
- If every copy of the notice is lost, or memory is too corrupt to send it, the successor meets the packet.
- A fatal fault in a timer has no input to drop, and repeats on the successor. An endless loop is not detected.
