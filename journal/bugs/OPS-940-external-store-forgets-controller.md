# OPS-940: with an external store, a stopped controller was forgotten

**Found by** a model tester of the operator's tools. A rollout's command stopped `c1` and failed. `wait controllers --all` then exited with 0, and the repeated rollout refused `--controller-machines` with `unknown name "c1"`.

**Cause.** Without `--cluster`, the status lists only the controllers that hold a lease, and both commands took that list for all controllers.

**Fix.** The status has `has_external_store`. `wait controllers --all` then needs an answer from every endpoint, and `--controller-machines` may name one unlisted controller for each endpoint that does not answer. A misspelled name is still refused while all answer.

**Left as it is.** The tester proposed to require one other controller instead of a majority. The store's members may share the controllers' machines, and nothing shows that they do not, so the majority stays. Its refusal now speaks of the controllers.
`zinnia status` has no problem for a stopped controller, which the manual states.

**Cost.** With an external store, an outdated address in `--endpoints` makes `wait controllers --all` time out, and name it.

**Tests.** `CliTest.WaitForAllControllersOfAnExternalStoreNeedsEveryEndpoint`, `InventoryTest.AcceptsAStoppedControllerOfAnExternalStoreForEachSilentEndpoint`.

The script held in its second run. In the first, on a loaded machine, `c1` was evidently never stopped: the repeated rollout met the deliberate failure. That the first rollout was refused while the controllers started is inferred.
