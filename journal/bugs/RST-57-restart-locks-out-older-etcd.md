# RST-57: a restart locks out the last older etcd (open; the cause is now named)

**How it showed.** With two of three members upgraded, quick restarts of the third left it unable to join in 3 of 5 runs. Its controller logged only `etcd exited`.

**Cause.** A join first removes the former identity. Until the learner is added, every member has the newer version, and the leader may raise the cluster's version.

**Done.** The error quotes etcd's fatal message (`test_refused_older_etcd_names_the_cause`). The remedy is to upgrade that member.

**Not tried.** Adding the learner under a placeholder URL before the removal would close the gap, because a member of unknown version keeps the cluster's version.
That needs a membership operation which supervisors of 558fa266 refuse, and etcd's limit of one learner leaves the gap after a failed join.
