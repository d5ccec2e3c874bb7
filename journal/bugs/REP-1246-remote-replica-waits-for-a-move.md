# REP-1246: a lost remote replica was not replaced during a long move

**Found by** a model tester of the operator's tools. The remote replica's switch restarted during a move that was capped to 72 s. The site was lost 20 s later, and `recover --site` lost all 20,000 flows. A drain of that switch also waited for the unrelated move.

**Cause.** `maintain_remote_replica()` did nothing while the placement had a pending set.

**Fix.** It now works beside each move that would yield to a repair, and the move's cap does not apply to its copy. Interrupting the move instead was rejected: that ends a planner's move, and the copy would have had to hold the restart back.

**Cost.** The two copies share their source's bandwidth. A switch of 0.3.0 still applies the cap to both.

**Test.** `RemoteReplica.IsReplacedDuringACappedMove` in the simulator failed without the controller's change. The tester's script holds, also with `--drain`.
