# A switch built with a profile

**Problem.** The packet path's cost is spread over dozens of small functions in different files. No rewrite of one gains more than 2%, but the compiler can inline and lay out all of them.

| Option | Result |
|---|---|
| LTO alone | 7% fewer instructions, measured earlier |
| A profile in the repository | Not built. GCC keys it by object file and source line, so each edit or new file in a batch would silently drop part of it. |
| Training on a lab run | Not built. It needs idle cores and etcd, and its counts depend on timing. |
| Profile and LTO for every library, in a second build tree | 32 more CPU minutes. Instrumenting the flattened functions alone takes 78 s. |
| **Profile and LTO for eleven libraries, as extra objects of the same tree** | Chosen |

`node_benchmark` is the training: its traffic is seeded and runs in virtual time. Hash seeds and the CPU's cipher code still vary, so two builds are not identical bit for bit.
The network functions keep their ordinary objects, because the training would mark TCP, IPv6 and the NAT as cold.

`scripts/build` makes the target `optimized_switch`, which replaces `bin/zinnia-switch`, so the package has it too. No CMake option remains set, and a developer's next change links the ordinary switch again.
`scripts/demo` and `scripts/build --quick` omit it. On 32 cores the optimized switch was ready after 170 s, and the last other program after 147 s.

## Gain

Instructions per packet under Callgrind. Data misses are unchanged. These cases are also in the training, so other traffic may gain less.

| Case | Ordinary | Optimized |
|---|---|---|
| `thin_chain` | 8,980 | 8,032 |
| `lone_primary` | 14,312 | 12,638 |
| `thin_gateway` | 1,268 | 1,117 |
| `busy_primary` | 658 | 618 |

`site-rings` on idle 32-core Zen 3 virtual machines, with the median and p99 in ms of single runs of 4 s. **The gain on real processes is not established**: the machine's drift is as large.

| Packets/s | Ordinary | Optimized |
|---|---|---|
| 1M, first machine | 1.6, 5.5 | 1.2, 3.3 |
| 1M, second machine | 1.3, 4.2 | 1.4, 4.5 |
| 2.2M, second machine | 3.3, 168 | 4.8, 20, while `perf` sampled it |

## What failed

- **Copying the profiles between two object directories.** ccache rewrote the source paths in one phase only, and GCC refused the profile. Both phases now share a `-dumpdir` and bypass ccache.
- **The first optimized switch spent 5.7% in `transmit_stream` and 3.9% in `write_pages`, and only 1.9% in `memmove`.** With a profile, GCC apparently inlines copies as `rep movs`. `-mstringop-strategy=libcall` prevents
  that. Its own gain was not measured.
