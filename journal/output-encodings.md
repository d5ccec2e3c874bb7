# Literal outputs or edits

A successor must reproduce every committed output. The log can hold the output's bytes, or its differences from the input that the sender retains.
Each logged byte is encrypted and sent twice. All runs are on idle Zen 3 virtual machines, once each unless stated.

## One saturated slice

`throughput` with 100,000 flows and 2 s of overload, at 53ca5b3, with `max_literal_batch_bytes` at 0 and unlimited. Figures are M packets per second of
the primary's core. The IMIX runs were offered 5M packets/s, far more than their queues hold, and so lost packets and failed the checker.

| | Edits | Literal | Ratio |
|---|---|---|---|
| Firewall, 64 bytes | 6.40 | 3.70 | 1.7 |
| Firewall, IMIX | 1.57 | 0.76 | 2.1 |
| Firewall and NAT, 64 bytes | 3.27 | 2.92 | 1.1 |
| Firewall and NAT, IMIX | 1.04 | 0.78 | 1.3 |

## Small batches

`node_benchmark` with 200 slices, in ns per packet. The expected gain of literals for batches of one packet did not appear.

| Threshold, bytes | 0 | 128 | 512 | 2,048 | Unlimited |
|---|---|---|---|---|---|
| 100,000 packets/s, a poll per 40 us | 4,191 | 4,087 | 4,418 | 4,529 | 4,159 |
| 1M packets/s, 40 us | 2,216 | 2,255 | 2,216 | 2,221 | 2,223 |
| 800,000 packets/s, 300 us | 812 | 849 | 882 | not measured | 880 |

The differences are within the noise. The threshold stays at 128 bytes: such a batch is little larger than a recipe's 42 bytes of headers,
and its input is freed at the commit.

## The size of an edit

The NAT's small ratio suggested that its edits were too large. They held 8-byte words, of which a translation changes three or four. They now hold 16-bit words,
which one byte shuffle per 16 bytes gathers. Saturated `throughput` with a million flows, in M packets/s:

| | Runs | Median |
|---|---|---|
| c969974, which could lose outputs in a failover | 4.88, 4.26, 4.79, 4.95, 4.69, 5.08 | 4.84 |
| 8-byte words | 3.63, 3.43 | 3.53 |
| 16-bit words | 4.18, 4.06, 3.96, 4.53, 3.88, 3.41 | 4.01 |

The aim of staying within 10% of c969974 is missed: the gap is 17%, and 22% in the last three pairs, which alternated. In the primary's profile,
`memmove` rose from 2.7% to 6.3%, the kernel's copy of sends from 2.4% to 4.3%, and finding the edits takes 2.8%. Encryption still takes 12.6% although decryption
fell from 9.8% to 6.7% with the shorter key. Functions that [report their own edits](log-compression.md) came later.
