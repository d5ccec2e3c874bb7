# SEC-22: a controller did not join after the names in `--cluster` changed

**Found by.** A model tester of the fixes to the store. A regression of SEC-14's fix.

**Symptom.** In a rolling restart with new host names, etcd exited every 2 s with `socks connect ...: EOF`.

**Cause.** The proxy served only the names in its own `--cluster`, but etcd dials those of its member list.

**Fix.** The proxy connects to any name, for a client with the random password in etcd's environment. Without the password it
would be an open relay for local users.

**Cost.** One more loopback round trip per connection.

**Test.** `test_controller_rejoins[restart_with_new_names]`. The refusal of a wrong password has no test.
