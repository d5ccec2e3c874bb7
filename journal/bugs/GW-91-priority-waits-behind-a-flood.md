# GW-91: priority traffic waited behind a flood, and was dropped

**How it showed.** Beside a flood of twice the slice's rate, a pause of 200 ms delayed EF frames by 2,364 ms and lost 5,632 of 25,200, in virtual time. On real processes they waited up to 8 s.

**Cause.** The backlog of every wait went into the link, which is FIFO, to protect policers from overtaken frames. A flood kept that backlog growing. EF frames then waited outside the full link until they exceeded the queue's size limit.

**Fix.**

- With [FN-70](FN-70-policer-drops-overtaken-frames.md) fixed, a backlog stays in the fair queue, up to 32 MiB. That limit bounds the turn that empties it for a handoff.
- An excess of 8 MiB proves a standing queue at once, since the later hops could not have absorbed it.
- The size limit of a standing queue omits priority frames. They are not dropped while the link holds a backlog, and displace other frames at a full link.
- A vswitch's move only exempts the backlog. It neither empties the queue nor ends a proof that is older. EF beside a flood then waits at most 49 ms in a move, in virtual time.

**What failed.** With the first three alone, EF's median delay between short pauses was 69 ms: the window took each pause for a fallen rate, and doubled. A measurement that contains a wait is now discarded.
A flood that *starts* during a move cannot be told from the move's own backlog. It overflows into the link, and delayed EF by 2.8 s.

**Cost.** A backlog costs an allocation for each frame. A handoff can copy 32 MiB in one turn instead of 4.

**Tests.** `IngressQueueTest.ShortPausesDoNotExemptAFlood` and `PriorityFrames*` failed before.
