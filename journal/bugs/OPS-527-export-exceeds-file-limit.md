# OPS-527: `apply` refused the export of a large slice

**Found by** a model tester of answers. A file of 0.35 MB with anchors was exported as 4.7 MB, and the whole directory was then refused.

**Cause.** A slice may have 2.5 MiB encoded, but a file could have only 4 MiB.

**Fix.** A file may have 32 MiB and 2,000,000 nodes, like a slice in the API. `export` names the cause if it cannot read a file.

**Cost.** A file that exceeds the limit of nodes takes twice as long to be refused.

**Test.** `CliTest.TheExportOfALargeSliceIsAValidFile`.
