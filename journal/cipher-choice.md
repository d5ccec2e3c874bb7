# The cipher, and 10 Gbit/s per core

## Problem

10 Gbit/s of 1,514-byte frames leave a primary 1.21 us per frame. It decrypts and encrypts 1.2 datagrams for each. Without AVX-512, as on Zen 3, that alone took 0.7 to 0.9 us,
because Debian 12's `intel-ipsec-mb` then uses 128-bit AES instructions although the CPU has VAES.

## Options

ns per encryption with a 128-bit key and 52 bytes of associated data, as the best of 300 rounds in one run on a loaded Zen 5. The cipher alone was not timed on Zen 3.

| Implementation | 64 bytes | 300 | 1,316 |
|---|---|---|---|
| `intel-ipsec-mb` 1.3, GCM, AVX-512 | 52 | 62 | 126 |
| The same, AVX2 | 58 | 118 | 375 |
| OpenSSL 3.0, GCM | 311 | 395 | 660 |
| OpenSSL 3.0, OCB | 330 | 397 | 516 |
| libgcrypt 1.10, GCM | 142 | 232 | 451 |
| libgcrypt 1.10, OCB | 144 | 179 | 247 |
| **`VaesGcm`**, AVX2 with VAES | 62 | 87 | 191 |

OCB is the only gain from a library. It changes the wire format, is slower for small datagrams, and halves the speed of CPUs with AVX-512.

A cipher of our own is a risk, so it is confined. It computes standard AES-128-GCM, and a test compares it with OpenSSL for 31,000 combinations of sizes under random keys. A
cluster in which switches chose either implementation at random passed a scenario. Only CPUs with VAES and without AVX-512 use it. Delete it once the library is as fast there.

## What remains

A primary on Zen 3 carries 5.3 to 6.7 Gbit/s, against 4.7 for 0.1.0 in an earlier measurement.
Zen 5 does not use `VaesGcm`. Its saturated primary carries 5.9 to 6.2 Gbit/s, against 5.6 to 6.4 before, so **the target is missed**. Its 2.0 us per frame, from the profile:

| Part | us | In the roofline |
|---|---|---|
| AES-GCM | 0.34 | yes |
| Sending and receiving, with the kernel's two copies and its zeroing of pages | 0.46 | yes |
| Waking gateways | 0.14 | no |
| Three copies in user space, and the stalls behind their stores | 0.44 | one of them |
| Headers, the firewall and the log | 0.62 | 0.25 |

The roofline is 1.2 us, or just 10 Gbit/s, and the measurement 1.7 times that.

| Change | Gain |
|---|---|
| From 4 Gbit/s, backups and gateways sleep on a timer alone; the clock is read once per aggregate | 6% with two gateways and 2% with four, in one run each. The backups take 0.25 cores more. |
| Prefetching the next segment's destination, and its source | Under 1%; dropped |
| Reading 100 KB per batch instead of up to 2 MB, to stay in the cache | 4% more CPU time; dropped |
