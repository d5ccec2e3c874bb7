# The cost of a packet on the primary

## Problem

`throughput` saturated at 3.5M packets/s against a target of 6M, and `flow-setup` held 0.9M flows/s against
2M. The [earlier profile](data-plane-trade-offs.md#throughput) blamed table accesses, and the guess was that too
many packets write state.

The figures come from two processors. "Zen 3" is an idle 32-core virtual machine. "Zen 5" is one with AVX-512
whose cores were shared with compilers, so that the same program took 70 to 150 ns from run to run. Instruction
counts are from Callgrind.

## What limited it

- **The lab's server.** Behind a NAT it read each flow's translated tuple without a prefetch, and spent 60% of
  its thread there. It could not send its half of 5M packets/s. This may be why an earlier attempt to prefetch
  the NAT's updates showed no gain.
- **Instructions, not writes.** By the timeouts, about 150,000 packets/s extend a deadline, which is 3% at 5M. The
  firewall and the NAT ran about 800 instructions per packet, and took 53 ns with tables that fit in the cache
  against 73 ns with a million flows (Zen 5).
- **Waves of writes.** Flows that were opened together are extended together. Such a packet cost 300 ns, because
  the NAT's second entry and two dirty bits were serial misses. One dependent miss took 216 ns, an overlapped one 4 to 7.
- **Expiry could not keep up.** The primary deleted at most 255 entries per turn, and a full turn inserts 700. At
  2M flows/s the table held 17.4M entries after 10 s instead of 7.4M, and would have reached its limit and refused
  flows. A sweep now deletes up to 3 entries for every 2 insertions.

## Each change

`function_benchmark --benchmark_filter=nat/1/40` on Zen 5: a firewall and a NAT, a million flows, 40% UDP. Each figure is
ns per packet in the best of two to four runs. Differences under 10 ns are within the noise.

| Cumulative change | Known flow | Extended deadline | Handshake | New session |
|---|---|---|---|---|
| Before | 86 | 300 | 258 | 1,530 |
| The parser treats TCP and UDP without a branch | 78 | 336 | 250 | 1,760 |
| `BatchLookup` prefetches a bucket as it hashes; dirty bits are set when the change set is written | 87 | 258 | 312 | 1,990 |
| Steady checks and the rewrite without a branch; the NAT prefetches for its slow path | 74 | 144 | 163 | 1,370 |

- **A new mapping's port is a keyed hash** of the inside endpoint and a batch count, if that port is free. (The first version hashed the clock, which gave
  a trace a different port on each call.) The bitmap, the port
  and the second session entry can then be loaded for a whole batch. With a prefetch in the index's split, the
  tenth percentile of a new session fell from 1,225, 1,240, 1,245 ns to 585, 608, 687.
- **Smaller savings**, in instructions per packet: 813 to 771 by inlining the parser's caller and skipping absent
  static mappings; 118 to 86 in the parser by specializing it for plain IPv4; 111 to 85 in a transport checksum.
- **The policer** looked up one bucket at a time, and now uses `BatchLookup`.

All of them together, by `benchmarks/functions.py` on Zen 3, in M packets/s per primary core. Versions alternate, both have the
corrected lab, and the new one also has other changes to links and CPU placement. The third round was slower in most cases.

| Case | Before | After |
|---|---|---|
| Firewall and NAT | 3.71, 3.55, 3.57 | 4.53, 4.29, 3.92 |
| Policer | 3.61, 3.70, 2.38 | 5.14, 4.97, invalid |
| New firewall flows | 3.75, 3.53, 3.92 | 4.30, 4.25, 3.14 |
| New NAT mappings | 1.22, 1.22, 0.75 | 1.44, 1.18, 1.10 |

The last two gains are within the spread. A new mapping's factor of two in the microbenchmark does not appear in a cluster, whose
profile is flat: its largest entry, 9%, is encryption, mostly of the mapping's 280 bytes of log.

## The lossless rate stayed far below saturation

Held for 30 s on Zen 3, 2.5M packets/s had a p99 of 2.2 ms, 3M of 23 ms and 3.5M of 738 ms, one trial each, although short overloads
delivered 3.9 to 4.5M. Waves of deadline extensions and slow periods of the host are both candidates; neither was traced.
The earlier figure of 2 to 3M was held for only 5 s, so no gain in the lossless rate is shown. Spreading the extensions with a
per-flow offset is the next thing to try. [lossless-rate.md](lossless-rate.md) has the trace.

## What failed

- **Probing 32 packets ahead of the one being processed**, so that entry misses overlap with the functions' work:
  1 to 6 ns slower in 7 of 8 alternating pairs. The processor already overlaps them.
- **Longer turns**, to spread the system calls. With 1,024, 2,048 and 4,096 packets per port, a saturated primary
  forwarded 4.69 and 4.21M, 4.73M, and 4.64 and 4.85M packets/s (Zen 3). That is within the spread, and other
  tenants would wait longer.
- **Speculative store bypass** was suspected of being disabled by the hypervisor. A loop whose store addresses
  resolve late ran as fast as one whose addresses are known.

## Profile and roofline

A saturated primary on Zen 3 with a firewall and a NAT, 2,516 samples at 1 kHz and 4.3M packets/s, with the
longest turns:

| Part | ns per packet |
|---|---|
| AES-256-GCM, once in each direction | 50 |
| Kernel: two copies, 19 ns, and system calls | 41 |
| Three copies in user space, record walks, links and log | 36 |
| NAT with the rewrite | 44 |
| Firewall | 32 |
| Probing both indexes: four overlapped misses | 21 |
| Parser and chain | 10 |

A vswitch without functions took 130 ns, which agrees with the first three rows. They leave 40 ns of the 167 that 6M packets/s allow, and the four misses alone take half of that. Debian 12's
`intel-ipsec-mb` uses wide AES instructions only with AVX-512; on Zen 5 the first row took 21 ns.

A new flow in `flow-setup` is three packets and 79 bytes of log, which are encrypted once for each backup. On Zen 3
that is 3 x 127 ns for the packets' input and output and about 90 ns to encrypt the log. Those use nearly all of the 500 ns
that 2M flows/s allow, before the firewall's work, which took 240 ns with expiry on Zen 5.

Not built:

- **Our own AES-GCM with 256-bit VAES**, which might save 30 ns on Zen 3. That does not justify unreviewed cryptography.
- **Encrypting the log once for both backups.** It would save 5% in `flow-setup`, and needs a frame with two receivers.
- **Hedging the log** ([adopted later](cpu-per-packet.md)). Waking both backups costs the primary 12 ns per packet, so it could
  save 6. It would also leave released state on two machines instead of three for up to 1 ms.

## Many thinly loaded slices

With 200 slices at 5,000 packets/s each, the primary was fully busy at 1M packets/s, and the median delay was 14 ms (Zen 5,
with two cores for the generator). The profile is flat: no function has more than 8%. Each visit to a slice misses the
cache on its keys, queues, timers and tables, and batches grow until the visits fit. The gateways are as busy, with two
system calls per attachment. At 500 packets/s per slice on Zen 3, the p99 was still 7.5 to 11.8 ms; that run was not profiled.
[thin-slices.md](thin-slices.md) has the later profile and changes.
