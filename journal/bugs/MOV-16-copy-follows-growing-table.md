# MOV-16: a copy did not end while the table grew faster

**Found by** a model tester who tried suspicions from reading the source.

**Symptom.** At 150,000 new flows/s and 5 MB/s, a copy was unfinished after 20 s and 2.5 million entries.

**Cause.** The scan ran to the table's current end, and so copied entries that the learner had from the log.

**Fix.** It records each table's end when it starts, and stops there.

**Cost.** None known.

**Test.** `Snapshot.EndsAlthoughTheTableGrowsFaster` fails without the fix.
