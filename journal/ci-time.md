# The time of a CI run

## Problem

A run of cf275972 took 47 minutes cold and 24 warm. Headers dominated the compiler's time, clones shared no cache, and seven ctest runs each
waited for their slowest test. The aim is 20 minutes cold and 10 warm, with no check dropped.

## Changes

Single runs on a 32-core Zen 5 virtual machine.

| Change | Before | After |
|---|---|---|
| Batches of eight files | 3,430 CPU seconds for the programs alone | About 2,250 for the programs and the tests, in a first build in which a quarter of the units still failed |
| clang-tidy on concatenated batches | 33,000 CPU seconds, extrapolated from seven files on a slower machine | 4,000 |
| One earlier release instead of two | | Not timed |
| One pool for the tests of all builds | | The release build's system tests alone sum to about 9,000 s, and its unit tests to 1,700 |

## Decisions

- **Our own batch files instead of CMake's `UNITY_BUILD`.** Its files include absolute paths, so no two clones would share an object. Ours use the
  include path, and end at a directory's boundary, so a new file shifts only the batches of its directory.
- **The release build uses batches too.** Instruction budgets then hold for the one configuration that everybody builds. A batch hides missing
  includes, so the stage `includes` compiles each file of `src/` alone, without optimization. It found two within the first hours.
- **Each test file has its own namespace.** Renaming only the collisions was not safe: `create_options(int)` and `create_options(bool)` of
  two files became overloads, and only an ambiguity showed it.
- **Mutated files stay out of batches.** A mutant replaces one object, and a caller in the same batch could have inlined the original.
- **Python tests stay one ctest entry per file.** Their cases share a cluster.

## What failed

- Under ASan, GCC had not finished the batch with `connection_filter.cc` after 11 CPU minutes. Its `flatten` attribute inlines whatever the batch
  defines, which is the inferred cause. The sanitizer builds compile that file alone.
- 24 system tests at once, with the longest Python tests first, beside other builds at a load of 320: etcd lost its quorum, 14 tests failed and two hung.
  All passed on the same programs at a load of 30. The pool now runs 19.
- A textual rename of the class `VxlanAttachment` also changed three strings that name the schema's message. A test caught one table; the other,
  in `update_effects.cc`, was found only by a search.

## Open

- `control.proto` is not divided, so an edit of it still rebuilds most units.
- The pool takes over 15 minutes, so the warm aim is missed. The simulator's sweeps need several slots at once, and used to form a tail of about four minutes.
  They now start first, which has not been timed on an idle machine. The simulator under ASan is 8,700 of the pool's 20,500 test seconds.
