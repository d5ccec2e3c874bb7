# RST-10: `apply` ignored a recreated slice and deleted a recreated vswitch

**Found by.** A model tester of backups and restores.

**Symptom.** `apply` printed `unchanged` and left the slice unmanaged. For a vswitch, 0 of 1,000 flows remained.

**Cause.** Where a name had a stored and a running ID, the stored one won, although the switches had deleted it for
good.

**Fix.** Outlines are merged over the record in the order of their generations, and replace the IDs of names. A stored
slice that no switch runs yields to a running one of its name.

**Cost.** Each outline lists the slice's endpoint IDs, at most 128.

**Test.** `OutdatedStoreTest.RecreatedSliceIsAdopted`, `OutdatedStoreTest.RecreatedVSwitchAndAttachmentAreAdopted`,
`OutdatedStoreTest.ApplyingTheFileOfTheBackupRevertsTheSlice`.
