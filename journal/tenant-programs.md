# Tenants' XDP programs

## Problem

A new function needed a rebuild of the whole fleet. A tenant should upload a program and get the built-in functions' promises, while
the product fails if it sees one byte of another tenant or takes another's time.

## The runtime

A prototype ran one function, which counts 5-tuples and rewrites an address, in each candidate. Times are relative to the same function in C++, on an overloaded Xeon.

| Option | 1,024 flows | 1M flows | Verdict |
|---|---|---|---|
| **eBPF, compiled with asmjit, checked at run time** | 1.8 to 2.1 | 4.1 to 4.6; 1.8 to 2.1 with a prefetch pass | Chosen. It compiles in 0.03 ms, and in 8 ms at the size limit. |
| eBPF, interpreted | 9 to 10 | 8 to 9 | Kept as the definition of the machine code, and as its stand-in. |
| wasm2c | 1.8; 13 to 21 with its memory zeroed per packet | 4.0 to 4.6 | It needs a C compiler in production, and does not stop a loop. |
| `BPF_PROG_TEST_RUN` | 670 to 830 ns per call | | Privileged, and without replicated tables. The tests use it as an oracle. |
| LLVM, LuaJIT | | | LLVM takes 6.8 MiB in each of 2,000 processes. A count hook did not stop a compiled Lua loop. |

There is no verifier, because isolation would then rest on an analysis. The validator checks only encodings, jump targets, the call graph and constant frame offsets.
Every other access computes a region from the top 8 bits of a 32-bit address, and compares its end. Calls go forward only, so no function is recursive and each has a fixed frame.

The prototype's interpreter charged each instruction, and its compiler each block, so their comparison had to excuse budget traps. Both now charge the validator's block costs,
and the fuzzer demands the same trap, instruction index, remaining budget and memory.

## Decisions that differ from the first design

| First design | Built | Why |
|---|---|---|
| A primary without machine code reads no input, and a learner without it is incomplete. | It interprets until the control thread's code arrives. | A failover then waits for nothing, and no role needs a new state. The simulator interprets too. |
| A serial number per table, and `StateStore::drop_table` | Each map takes an ID from the vswitch's function IDs. | Undo, snapshots, raised timeouts and bucket transfers already handle IDs that come and go. `src/state` did not change. |
| `apply --reset-table` | A `generation` in the file | Applying the same file twice must be harmless, and the request needs no new field. |
| Maps in the YAML for constants and tables | Lists with `name` | Protobuf serializes maps in no fixed order, and replicas compare configurations as bytes. |
| A `.zprog` file | `file` is C or ELF, and the module is base64 in the spec. | One format fewer, and no binary in the repository. |
| One budget for all programs of a vswitch | One program per vswitch | Each may send four frames, so a chain multiplies. A shared budget would need a field in `Packet` or a hook in each batch. Packets that return to the program share one further batch's budget. |
| `program_cpu` per slice and switch | Per vswitch or shard | The bucket then lives in the primary. Only an operator adds vswitches. |

## In each event

| Event | What happens | Test |
|---|---|---|
| Move, failover | The maps, and the latest time that the program has read, are tables. The module and the secret are in the configuration, and so in the log. | `program.test_cluster`, `ProgramFailoverTest`, `zinnia-simulator --programs` |
| Split, merge | A stored key ends with its bucket, even in one shard. Each bucket has a clock offset. A merge adds per-CPU arrays. | `ProgramShards`, `test_counts_are_exact_through_splits_and_merges` |
| Update | A map keeps its ID with its name, generation and layout. | `ProgramUpdates`, `ProgramUpdatesTest`, 100 replacements in `program.test_cluster` |
| Restore | A placement's outline has the map declarations, IDs and secret, without the code. | `ARestoredStoreAdoptsTheRunningIdsAndSecret` |
| Upgrade | The limits for programs are refused below level 5. | `AProgramNeedsLevel5` |
| Restart in place | Only gateways restart so, and they hold no program. | |

## Found by reading

An independent reading of the code generator, the validator and the helpers found no escape. Its notes and a further reading gave these changes:

- A frame that returned to the program could have grown by 256 bytes in each pass, toward an assertion. Growth is now capped at the size of an input.
- A flow limit reclaims overdue entries, also one that the same packet has copied. The commit finds its slots again after any erasure.
- A reassembled datagram leaves through the fragmenter, which trusts that it is IP and has no long tail. The output is trimmed, or dropped as `too_big`.
- A crafted module with 256 equally named fields in 32 arrays made each load report format 500,000 names on the packet thread. The limit counts fields instead of names.
- One latest time per shard could step back in a transfer, by the error of the clock offset. Each bucket now has its own.

## Cost

`build/tests/program_benchmark`, in ns per packet with parsing, undo and the change set. One run on a loaded 32-core machine, so only the ratios mean much.

| | 1,024 flows | 1M flows | New flows |
|---|---|---|---|
| Built-in firewall | 21 | 29 | 78 |
| Built-in meter | 41 | 56 | 63 |
| `flow_meter.c`, compiled | 101 | 187 | 209 |
| The same, interpreted | 284 | 491 | 583 |

That is 2.5 to 3.4 times the meter, against an aim of 2.5. With 1,024 flows, `Transaction::open_entry` takes as long as the program's own code, probably because it reads
in words a key that the program has just stored in smaller parts. With 1M flows the prefetch pass runs that code a second time.

## Runs

All were on a 32-core machine with a load of 60 to 120, so they show correctness, and nothing about the aims for delay and the lossless rate.

| Run | Result |
|---|---|
| `hot-program.yaml` at 400,000 packets/s, with 5 moves and 2 machine losses | 8,565,394 packets without a loss; 651,072 entries, all exact |
| `program-isolation.yaml` | 1,745,382 packets without a loss, beside 4.2 million traps |
| `dnsperf` through a move, a failover, a replacement and a split | 1,025 answers in 10 s, for 100 per second and a burst of 20 |
| libFuzzer with both sanitizers, 4 minutes each | 4.5 million instruction sequences and 263,000 object files, without a finding. Clang's function sanitizer first crashed by reading before the entry point. |

On an idle 32-core machine, one run of `program-isolation.yaml` with commit 47d15c1b lost nothing. The bystanders' p99 was 2.2 ms, and their worst delay 13 ms. There was no run without the faulty programs, so the rise is unknown.
`hot-program.yaml` did not finish there within a timeout of 200 s, and is not measured.

## Not built

- Writing entries from outside. A map is either the program's or the configuration's. The ten `xdpfilt` objects of Debian's libxdp 1.3.1 link unchanged, but they count in
  the values that their loader inserts, which is a write to `entries` here.
- An edit that replaces a frame's prefix. Backups get each resized frame whole, so an encapsulating program doubles the primary's traffic.
- A rate limit on packets that two programs return to each other (ISO-1852).
- Tests for side channels, and blinding of constants in the machine code.
