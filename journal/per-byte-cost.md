# The cost of a byte

## Problem

One TCP connection over TAP reached 4.2 to 5.2 Gbit/s against a target of 5. A primary forwarded 4.4 Gbit/s of 1,514-byte frames, although
a bare socket with GSO and GRO carries 38. "Zen 3" and "Zen 5" are the machines of [send-coalescing.md](send-coalescing.md).

## Profile and roofline

The primary is the limit. Its packet thread under one TCP connection on Zen 3, in the last row of the results:

| Part | Share |
|---|---|
| AES-256-GCM, once in each direction | 39% |
| Three copies in user space | 8% |
| The kernel's two copies | 10% |
| Wake-ups, probably of backups that fall asleep during a turn of 400 us | 6% |
| The rest of the kernel | 18% |
| Headers, lookups and the firewall; no function above 2% | 19% |

Debian 12's `intel-ipsec-mb` has no VAES code without AVX-512. Its AVX2 code takes 0.26 ns per byte of a datagram (timed on Zen 5), which alone bounds a primary at
15 Gbit/s. With the kernel's share the bound is about 7, with no user-space work at all. The 38 Gbit/s have no encryption and only one direction per core.
Each gateway is about 75% busy at the same time, so no change to the primary alone goes far.

## Results

Gbit/s in runs of 2 s on Zen 3, with [the changes to sending](send-coalescing.md) apart from the third. The first three rows alternate.

| | TAP | VXLAN |
|---|---|---|
| Default | 4.93, 5.19, 5.06, 4.89 | |
| A link window of 512 KiB at most | 4.75, 4.87, 4.73, 5.00 | |
| `benchmarks/attachments.py --send-cpus` | 6.45, 6.35, 6.11, 6.05 | 3.69, 3.42, 3.54, 3.51 |
| Default, while `perf` sampled every core | 3.64, 3.76 | |

The target is met with `--packet-cpu` and `--send-cpu`, and only in half of the runs without them. 1,514-byte frames reached 5.2 Gbit/s per primary core, in one run.

## What failed or was not built

- **A smaller window**, to keep the primary's input queue in cache. It seemed to gain 6% on Zen 5 (4.8 to 5.7 against 4.6 to 5.8) and gained
  nothing on Zen 3, neither for TCP nor for 1,514-byte frames (0.42 against 0.43 Mpps).
- **One frame over many datagrams.** Encrypting 1,308 bytes takes 344 ns with the AVX2 code, against 300 as part of 60,000 bytes. With VAES it is 119 against 79 (both
  on Zen 5). That is 5% of the primary, and one lost datagram would lose the whole frame. Less associated data saves 3% of the call, and whole blocks 1%.
- **Decrypting into the link's queue and encrypting from the retention queue.** Each would save one of the three copies, under 3%. The first
  writes bytes to the queue before they are authenticated, and both need the cipher's incremental interface.

## VXLAN and small frames

These are bound by the receiving host's network stack, which runs inside the egress gateway's system call when both are on one machine. Profiles of that thread on Zen 5:

| Traffic | Rate | In the kernel | Rate if Zinnia took no time |
|---|---|---|---|
| TCP over VXLAN | 2.6 Gbit/s | 77% | 3.4 |
| 64-byte frames over TAP | 0.34 Mpps | 91% | 0.37 |
| 64-byte frames over VXLAN | 0.39 Mpps | 93 to 96% | 0.42 |

The kernel's part is flat: segmentation, `vxlan_rcv`, GRO and wake-ups for TCP, and the route lookup and UDP delivery for small frames. Nothing was changed.
Only more threads would help, such as receive packet steering on the tenant's device or a second gateway.
