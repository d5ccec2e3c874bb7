# The NAT's tables

## Problem

A firewall and a NAT together must forward 6M packets/s per core over 1M flows: 167 ns per packet, of
which links and the log take about 50. Mappings, port bitmaps, quotas, holds and the mapping log must
agree after any expiry, move or failover, but tables only knew how to delete one expired entry.

## Decisions

Only the chosen design was built. The alternatives were rejected on paper and not measured.

- **One 32-byte session entry per side.** A packet from either side needs one lookup, with the
  translation and the TCP state in the same cache line. A shared session behind two indexes saves
  memory, but adds a dependent miss. UDP keys contain only what the filtering mode compares, so with
  endpoint-independent filtering remote hosts create no state.
- **Reference counts and an expiry handler.** A mapping whose deadline is the maximum of its sessions'
  cannot shorten when a connection closes, and would occupy a port for two hours. A quota cannot be
  expressed as a deadline at all. The handler runs before the deletion, so everything that it changes
  is in the same log record.
- **A coarse sequence number per side.** It is rewritten every 256 KiB, and decides only whether an RST
  or FIN changes the timeout. Full window tracking would not fit beside the translation.
- **Replicated 512-port bitmaps.** Random probing needs thousands of attempts for the last ports. A
  search reads at most 128 bitmaps per address.
- **The mapping log is a table.** Records sent from the switch to the controller can be lost or
  repeated in a failover. Entries cannot. The controller holds a page until the primary reports, in the
  same epoch, a commit position beyond the one at which it read the page.

## Measurements

`function_benchmark --benchmark_filter=nat`: minimal TCP segments, uniform over 1M connections and
both directions, including parsing and the change set. Other jobs saturated the machine's memory and
shared cache throughout; an independent cache miss took 8 to 14 ns, against 5.5 to 7.7 ns in
[state-tables.md](state-tables.md). Means of three runs each, except the second row with six.

| | Per packet | Log bytes |
|---|---|---|
| NAT, established | 84 to 85 ns | 0 |
| Firewall and NAT, established | 77, 118, 125, 135, 138 and 158 ns | 0 |
| NAT, SYN of a new mapping | 2.6 us | 278 |
| NAT, the other two handshake segments | 453 to 466 ns | 72 |
| One address: the first 64,256 ports | 1.3 to 1.9 us | 230 |
| One address: the last 256 ports | 2.2 to 3.7 us | 202 |
| One address: refusal when full | 2.4 to 2.6 us | 0 |

A connection with its own mapping takes 215 bytes, including its share of 65,536 subscribers and the log.

Three further runs on a shared core or under a profiler took 177 to 264 ns. Only one run met the
budget of about 117 ns. In a profile of the established path, the
two table probes took 46% of the time, parsing 19%, the NAT's own code with the rewrite 19%, and the
firewall's 11%. The roofline is four cache misses, 32 to 56 ns here.

A new mapping is 28 times as slow as a new firewall flow (93 ns). It touches eight tables, and those
misses are not overlapped. That limits a core to about 380,000 new mappings per second. Prefetching
the subscriber and the mapping for a batch's unknown flows came [later](packet-path-cost.md).
