# TST-12: the test's own veth swapped two datagrams behind a qdisc (fixed)

**Found by** CI, which refused a submission for it.

**How it showed.** `test_a_backlog_passes_a_short_qdisc_in_order` received datagram 86 before 85.

**Cause.** The test pins the gateway and the hosts to one CPU, because a veth delivers on the CPU that transmits. But the kernel sends
the new veth's IPv6 packets from any CPU, and that CPU then dequeues the gateway's datagrams too. A capture showed 2 to 4 such packets in each of 10 runs.
The failure itself did not repeat, so its cause is inferred from this experiment without Zinnia, with 15,000 datagrams in each run:

| Senders on the qdisc | Runs | With a swap at the receiver | With a swap in a capture behind the qdisc |
|---|---|---|---|
| One pinned program | 32 | 0 | 0 |
| That, and `ping` on another CPU | 48 | 2 | 0 |

Four of the latter runs also lost datagrams that `sendto` had accepted. That is a bug in the product too: GW-70.

**Fix.** The test disables IPv6 on that veth and makes its neighbor entries permanent. Its qdisc, workload and assertions are unchanged.
Receive packet steering would need real root. The veth's NAPI mode would leave the VXLAN device's queues, which are also per CPU.
No other test checks order behind a qdisc.

**Cost.** None.

**Test.** With the fix, the capture showed no ARP or IPv6 packet in 10 runs of over 7 s.

**Review.** A model reviewer found the test as strict as before. It failed 3 of 3 runs with a `VxlanSender` that drops on `ENOBUFS`,
and 3 of 3 with one that swaps a single pair of waiting frames. The file passed 100 of 100 runs on a shared machine.

The reviewer added two precautions, for failures that were not seen. The receiver also sets `SO_RCVBUF`, because `SO_RCVBUFFORCE` needs real root.
The test of refused frames also disables neighbor discovery, because GW-70 can hide a refusal. The file then passed 120 of 120 runs, 20 of them in a user namespace.
That test's threshold of 50 includes about 8 drops from before its workload, as it did before.
