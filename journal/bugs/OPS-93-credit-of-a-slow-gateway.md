# OPS-93: the credit of a slow gateway went to floods, and missed small writes

**Found by** an independent test of [TST-15](TST-15-probes-dropped-as-rate-limit.md)'s fix on real processes, and by reading it.

| Symptom | Cause | Fix |
|---|---|---|
| After a flood of 10 s, a tenant passed 9.2 MB in a second in which its contract and burst allow 1.6 MB. | Small frames empty only the packet bucket, so the byte bucket earned credit. Records of one byte empty neither. | The time after a batch with a dropped frame earns nothing. |
| That credit survived 12 s without input. | It decayed by at most 0.3 s per batch. | The whole idle time counts. |
| A tenant at 80% of its contract lost 66,541 of 200,000 packets as `rate_limit` at a gateway that ran for 0.5 ms of every 60 ms. | The client wrote each frame separately. A Unix socket then blocks after a few hundred frames, and every read empties it. | The time for which the node missed its deadlines by over 10 ms earns credit too. |
| After the first unread input, the attachment recorded no further pause for its arrival times, and a sum of times overflowed. | Unread input was reported as a pause that ends at `kNever`, and pauses gained a second reader. | It has its own method. |

**Cost.** One store per batch, and one per dropped frame.

**Tests.** `IngressPolicerTest.AFloodAboveTheBitRateEarnsNoPackets`, `IngressPolicerTest.UnusedCreditDecaysWithoutInput` and
`PausedIngressTest.TheBacklogOfManyShortStalls...`. The last row has none; the special value no longer exists.
