# RST-57: a restart locks out the last older etcd (open; the cause is now named)

**How it showed.** With two of three members upgraded, quick restarts of the third left it unable to join in 3 of 5 runs. Its controller logged only `etcd exited`.

**Cause.** A join first removes the former identity. Until the learner is added, every member has the newer version, and the leader may raise the cluster's version.

**Done.** The error quotes etcd's fatal message (`test_refused_older_etcd_names_the_cause`). The remedy is to upgrade that member.

**Failed attempt.** A learner under a placeholder URL before the removal would close the gap, because a member of unknown version keeps the cluster's version.
It must then get the real URL. In etcd 3.4.23, `member/update` also clears the member's `isLearner`, as a run against one member showed, so the supervisors would count an empty member as a voter.
A second learner is refused, so the placeholder cannot be replaced without a gap either.

**Test.** The expected failure `test_last_older_etcd_joins_after_every_restart` depends on the race. It showed the bug in one of three runs of 20 restarts.
