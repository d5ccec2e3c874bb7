# OPS-1645: links of the packaged manual were broken

**Symptom.** 47 links of the installed manual had no target.

**Cause.** The package had `docs/` and the README, which link to the changelog, examples, schemas and the journal.

**Fix.** The installation reads the manual's links, and installs each target at its relative path. A fixed list would have broken with the next link.

**Cost.** About 5 MB installed, most of it the journal. Links within those further files are not followed.

**Test.** `test_every_link_of_the_installed_manual_has_its_target`.
