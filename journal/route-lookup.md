# Route lookup

A router must be fast at 100,000 routes, and every replica loads its routes on the packet thread.

## Compiling in the controller

Parsing and sorting 100,000 prefixes takes 74 to 254 ms, several times the 30 ms failure timeout. So
the controller compiles the routes into sorted, disjoint address ranges, and the configuration carries
them as two byte strings. A switch copies them and builds an index of at most 2^17 buckets on the
leading bits. `Pipeline::configure` then takes 0.5 to 0.9 ms for IPv4 and 0.9 to 3.4 ms for IPv6.
That is still a visible pause, and excludes the copies of the message outside the pipeline. Shipping
the index too, or loading it in steps, would shorten it; neither was tried. Tries were not built: they
would need either construction on the packet thread or a larger configuration.

## One lookup at a time, or 64 in lockstep

`function_benchmark --benchmark_filter=router`: nanoseconds per packet for the whole pipeline, with
each packet for a random route. The two versions alternated three times. The machine had a load
average above 100 on 32 cores, so only the ratios are meaningful: minutes earlier, the first version
had taken from 85 to 263 ns for IPv4.

| Routes | One at a time | 64 in lockstep |
|---|---|---|
| 100,000 IPv4 /24s | 258, 205, 310 | 125, 107, 120 |
| 100,000 IPv6 /48s in 5,000 /32s | 1,034, 843, 1,072 | 295, 287, 263 |
| 16 IPv4 | | 42, 42, 45 |
| 16 IPv6 | | 39, 49, 41 |

The first guess, that a table of about 1 MB needs no batching, was wrong. Each step of a binary search
waits for the previous load; advancing 64 searches by one branch-free step at a time overlaps the loads.
IPv6 stays slower, because its ranges have 16 bytes and cluster in few buckets.
