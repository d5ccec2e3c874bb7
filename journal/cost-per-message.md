# The cost of a message in links, streams and the scheduler

**Problem.** A chain of two vswitches on one switch, which the site scenarios run, cost more than two single vswitches: 10,973 instructions and 225 misses per packet in `thin_chain`, against 4,592 and 89 in `thin_primary`.

## By stage

Instructions / misses per packet under Callgrind, summed by function name. The last column includes other layers' changes of the same hour, mostly under *others*.
The prototype with flat streams has no replay. On real processes at 2M packets/s, its links, dispatch and tunnel took 177 ns per packet against the product's 413, and its copies 195 against 277.

| Stage | The prototype | `thin_primary` before | After | `thin_chain` before | After |
|---|---|---|---|---|---|
| Dispatch | An 8-byte header, whose stream number is an array index | 333 / 3.0 | 334 / 3.3 | 742 / 4.5 | 542 / 4.2 |
| Receiving and reading | Decrypts into the stream's ring | 426 / 5.9 | 399 / 5.7 | 812 / 11.3 | 726 / 9.5 |
| Sending | Encrypts from the ring; no window, serial or record per segment | 516 / 6.4 | 535 / 6.4 | 1,178 / 15.1 | 1,076 / 13.1 |
| Acknowledgements | One offset, on one timer for all streams | 128 / 2.8 | 138 / 2.9 | 566 / 8.6 | 385 / 5.5 |
| Timers and queues | A flag and a vector | 263 / 1.8 | 186 / 1.4 | 986 / 5.1 | 491 / 2.9 |
| Copies | None for a datagram with one segment | 213 / 26.6 | 213 / 26.6 | 436 / 58.5 | 374 / 55.0 |
| Prefetches | | 186 / 1.6 | 239 / 3.6 | 549 / 4.5 | 639 / 10.4 |
| Others: primary, log, functions, tunnel | | 2,526 / 41.3 | 2,441 / 37.9 | 5,703 / 117.6 | 5,387 / 99.6 |
| **Sum** | | 4,592 / 89 | 4,485 / 88 | 10,973 / 225 | 9,619 / 200 |

## Each change's gain

| Change | `thin_chain` | `thin_primary` |
|---|---|---|
| `TimerWheel`, and a prefetch of queued items | 10,973 / 225.2 to 10,586 / 222.9 | 4,592 / 89.5 to 4,506 / 88.7 |
| Local links in place and with lazy acknowledgements. Also the peer's kind in a field, a short path to free an input page, and a prefetch of the link before its transmission, which costs 65. | to 9,715 / 206.3 | Not measured alone |

**No change was timed alone on an idle machine.** The link's prefetch was removed again, after the table above. In seven simultaneous pairs of replays on a shared Zen 5, the medians with and without it were
924 and 882 ns in `thin_primary`, 1,611 and 1,522 in `thin_chain`, and 192 and 191 in `thin_gateway`.

**Timers.** Nearly every deadline is postponed or stopped. In the heap, each obsolete entry still sank once from the root, for 350 instructions, and that was 4.3% of the replay's time.
An earlier attempt put buckets in front of the heap, and gained nothing ([packet-path.md](packet-path.md)). The wheel instead keeps near timers out of the heap altogether, and finds the earliest by reading its first slot.
Timers expire in the same order as before.

**Local links.** A local path has no `LossLocator`, so its segments never allowed a lazy acknowledgement: 80% of a chain's link acknowledgements stayed on the switch.
A sender now passes each contiguous part of its queue to the receiving primary as one segment. That takes the usual way through `PrimaryTerm` and `Link`, so views, fences and generations are checked in one place.
If the peer is no primary, as around its move, the bytes are encoded as before, and so are repairs, probes and acknowledgements. The second vswitch's turn now runs in the poll of the first one's commit.

## What was not built

A profile of real hosts at 2M packets/s gave links and streams 9% of the time, dispatch 5% and copies 7%. Its records had about 17 packets, against 1.4 in `thin_chain`.

| Idea | Why not |
|---|---|
| One table from the header to the link | The functions that it would skip have about 2% of that profile. It needs invalidation at each change of a term or of a primary's links. |
| Hot fields in two lines | Sending and receiving have 12 of `thin_primary`'s 88 misses, and a link's fields are a part of those. |
| `SendMark` and `StreamRepair` | The queue of segments takes about 50 instructions and 1 miss. |
| Reading a local link's input in the sender's queue | Functions edit their input in place, and the sender must retain the original. |

The remaining gap is spread over the windows, serials and checks of each segment, which the prototype omits, and the copies. It encrypts and decrypts between a stream's ring and the datagram, which needs the header outside the ciphertext, and so another wire format.

## A test that the timing changed

`AdjacentSuccessors.FirstRebuildWhatTheNextVSwitchLacks` then failed with 1 of 20 seeds, by two packets. The successor rebuilt from its receiver's committed offset, so over a link of 1 MB/s it first fetched 260 KB that the receiver held.
Starting at the received offset cut the wait from about 600 ms to under 200. But literals start at the committed offset, so a long rebuild delayed their protection, and `LinkClosure.ContinuesAtTheSuccessorOfACrashedPrimary` timed out with every seed.
The shorter of the two ranges now goes first, and both tests pass with 12 of 12 seeds.
