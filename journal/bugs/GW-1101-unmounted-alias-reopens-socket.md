# GW-1101: returning from an unmounted alias reopens a Unix socket (open)

**Found by** a model tester of GW-1004's fix. `listen` changed to a bind mount of its directory, the mount was removed, and the update was reverted. The client was disconnected, and 45 of 4,313 frames were lost.

**Inferred cause.** `StreamListener::is_socket_alias` reads the device number from the latest path, which no longer exists.

**Proposed fix.** Keep the device number beside the inode, also in a restart in place. It was not attempted.

**Expected failure.** `SocketAlias.KnownBugTheFirstPathIsNoAliasOnceTheLatestPathIsGone`. Its alias is a relative path, because a bind mount needs privileges.
