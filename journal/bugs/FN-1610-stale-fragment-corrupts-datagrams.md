# FN-1610: reassembly joins the bytes of different datagrams

**How it showed.** A tunnel sent 8,000 fragmented datagrams a second without UDP checksums, and 100 of them lost a fragment. 168 later datagrams arrived with another's bytes. Linux delivered none.

**Cause.** A waiting fragment was trusted for 15 s, although the sender's identification wrapped in 8 s. A fragment at a stored offset counted as a repetition without a look at its bytes.

**Fix.** A repetition with other bytes replaces the datagram. From feature level 5 on, a replicated table also counts the datagrams that each IPv4 sender starts while it has an incomplete one.
A datagram is stale after 1,024 of them, or after 64 if it lacks its first fragment. A link drain returns no stale fragment, since the next vswitch would count from zero. All functions share the reassembler.

| Option | Result |
|---|---|
| Linux's rule: 64 fragments of the source | Drops traffic that the manual admits and earlier tests send, such as 100 first fragments before their last ones, or last fragments that 250 datagrams overtake. |
| 1,024 for all | A sender with random identifications hits a stale last fragment with a probability of 1.6%, against 0.1% at 64. |
| Two limits | Chosen. If the first fragment is stored, the next datagram's first fragment differs from it, and so reveals the reuse. |
| Counts in the primary's memory | A move just before the wrap would forget them. |
| Counters shared by hash | A busy sender would discard a slow one's datagrams. |

**What remains.** Without a checksum, no receiver can tell a stale last fragment from a true one if its identification returns within the limit. Linux has the same window, of 32 datagrams with two fragments.

**Cost.** An incomplete IPv4 datagram takes up to two more entries of 64 bytes, which count toward `limits.fragment_bytes`. Whole packets are not affected.

**Test.** `StaleFragmentTest`, of which six failed.
