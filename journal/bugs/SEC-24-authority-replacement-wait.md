# SEC-24: the documented replacement of an expiring authority never passed its first wait (manual corrected)

**Found by** a model tester of access control from the source, and reproduced by a model reviewer.

**How it showed.** The manual said to wait after each step until `zinnia status` shows no problem. With an authority that expired in 10 days, two warnings remained after steps 2 and 3.
Step 4 cleared them.

**Cause.** The manual was wrong. The warnings are true, since the old authority is trusted until step 4.

**Fix.** docs/security.md names the exception. The programs are unchanged.

**Test.** `test_status_and_metrics_warn_of_expiry` already requires the warning while both authorities are trusted.
