# GW-1423: a gateway was refused for another tenant's socket in another volume (fixed, with a remainder)

**Found by** a model tester of [ISO-1025's second fix](ISO-1025-relocation-ignores-mounts.md), which caused it. One gateway restarted ten times with a new machine name and volume directory. Another tenant's gateway was then refused, and its slice was unavailable.

**Cause.** The ninth former file of a socket was stored below any directory, and the ninth machine as every machine. Together they reserved every file with that name in the site.

**Fix.** The ninth file is stored as a pattern with the prefix and suffix that its mount source shares with the latest one, such as `/pods/*/red/`. A later source that does not match adds a wider pattern.
Every former file still matches an entry. Dropping the oldest entry was rejected, unbuilt, because it frees a socket without a release.

**Cost.** A record can have several patterns for one socket, one for each widening.

**What remains.** An unused volume that matches the pattern is refused, if the socket has the same path inside it. Expected failure: `PodVolumeTest.KnownBugManyFormerVolumesReserveAnUnusedOneWithTheirName`.

**Test.** `PodVolumeTest.ManyFormerVolumesReserveNoVolumeWithAnotherName` fails without the fix. The tester's script holds.
