# GW-21: a restart in place lost a SIGTERM, or its outcome

**Found by** model testers of crashes and of the dependencies.

**Symptoms.** 3 of 50 gateways still ran 5 s after a SIGTERM during a restart. From another network namespace, `--restart` reported a failure
after 65 s although the gateway had restarted.

**Causes.** The signal's handler waited in the control loop, which `execvpe` discarded. The outcome goes to an abstract socket, which belongs
to one network namespace.

**Fix.** Before `execvpe` the gateway restores the default actions, and stops if a signal has arrived. The requester enters the gateway's
namespace, or fails before it sends the signal. Blocking the signals across `execvpe` was not built: after a restart into version 0.2.0 they
would stay blocked.

**What remains.** As at any start, a signal before the new program has its handler ends it by the default action, instead of with status 0.

**Cost.** A few descriptors for a second `io_context`.

**Tests.** `test_a_sigterm_during_the_handover_stops_the_gateway` and
`TenantPathTest.test_a_restart_request_from_another_network_namespace_gets_the_outcome`.
