# GW-1101: returning from an unmounted alias reopened a Unix socket (fixed)

**Found by** a model tester of GW-1004's fix. `listen` changed to a bind mount of its directory, the mount was removed, and the update was reverted. The client was disconnected, and 45 of 4,313 frames were lost.

**Cause.** `StreamListener::is_socket_alias` read the device number from the latest path, which no longer existed.

**Fix.** The listener keeps the device number beside the inode, also through a restart in place. The bound socket pins both, so no other file can get them.
A socket inherited from release 0.3.0 reads the number at its first change of path, so that a restart in place accesses no file system.

**Cost.** One field in the restart state, which 0.3.0 ignores.

**Test.** `SocketAlias.TheFirstPathIsAnAliasOnceTheLatestPathIsGone`, the former expected failure. Its alias is a relative path, because a bind mount needs privileges. The tester's case was not rerun on real processes.
