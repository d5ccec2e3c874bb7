# RST-55: a shortened `--cluster` split the store (fixed)

**Found by** a model tester of the operator's tools.

**Symptom.** One of three controllers restarted on its disk with only itself in `--cluster`. It rebuilt alone, and both stores confirmed writes, in 3 of 3 runs.
With the option corrected, it did not rejoin.

**Cause.** A replica compared its names only with those of the peers in the new list.

**Fix.** A replica writes the names to `store/replica-names` whenever it creates or joins a cluster. While it holds a store, it refuses to start with others.
Writing them at the start would have made a mistyped list permanent.

**Cost.** A rolling change of the names, which the manual already excluded, is refused. A disk of 0.2.0 has no such file, so its first start is not checked.

**Test.** `tests/store/test_replica_names.py`. Without the fix, the replica votes alone.
