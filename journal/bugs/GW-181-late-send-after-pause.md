# GW-181: a paused gateway delivered one send after its eviction

**How it showed.** A model tester stopped a VXLAN lane's gateway at the entry of `sendmsg`. When it resumed, up to three frames arrived about 80 datagrams late.
A new test showed the same after the takeover of a floating address, which compared no clock at all.

**Cause.** The lease was checked in user space, and a process can pause between any two instructions.
The lane's deadline was also wrong: it ran for 300 ms from the write, so a write at the end of a lease could leave 250 ms after the eviction.

**Fix.** `SendFence` lets the kernel enforce the deadline. An AIO poll of a timerfd completes in the timer's interrupt, and writes its event to a ring in the process's memory.
The send's destination address is stored in that entry, so after the deadline `sendmsg` reads an invalid address family and fails.
A lane's deadline is the earliest end of the leases of the frames in its port. A floating address's is 295 ms after its lease was last valid.
Frames that miss it wait for the next lease, so that a failover of the vswitch loses none. An eviction or a takeover drops them.

| Other option | Rejected, by reasoning |
|---|---|
| A source address or route with a lifetime | The kernel counts it in seconds, and an eviction takes 350 ms. |
| `SO_TXTIME` | Only the `etf` qdisc drops late packets, and the qdisc is the operator's. |
| A timer's signal, or a restartable sequence | Neither acts on a thread that is stopped at the entry of the call. `SIGKILL` does, but ends the gateway's other attachments. |
| An nftables set with timeouts | It checks later in the call, but needs a transaction for each renewal, a library, and a hook on all the machine's output. |
| An eBPF filter | It needs `CAP_BPF`. |
| A watchdog process that closes the socket | A frozen cgroup pauses it too. |

**Cost.** One more clock read for each send, and three system calls for each 300 ms of traffic. The kernel needs `CONFIG_AIO`, and the ring's layout is stable but in no exported header.
The end of a process with an AIO context takes longer: destroying one took 73 ms in one run on an overloaded machine. A killed gateway's route ends that much later.
A lane whose port holds frames of an unavailable shard blocks its other shards until that lease returns.

**What remains.** A frame that the kernel has accepted can still be delayed, in the rest of the call, in a qdisc or by a hypervisor. The manual counts that as the underlay's delay.

**Tests.** `test_a_gateway_that_pauses_at_the_entry_of_a_send` in `anycast_fault_test.py`, and its counterpart in `stalled_thread_test.py`, failed before.
The other pause tests no longer avoid the window. `SendFenceTest.*` and two cases of `VxlanAttachmentTest` cover the port.
