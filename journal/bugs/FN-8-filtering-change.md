# FN-8: a change of filtering loses mappings near a quota

**Found by** a model tester of tenant functions.

**How it showed.** 6 of 8 active flows were refused as `nat_quota` and later got other ports.

**Cause.** The mode is part of a session's key, so each flow needed a second session.

**Fix.** A packet's session under another mode is replaced, without a limit or quota.

**Cost.** Up to four more lookups for a new UDP or ICMP session; not measured.

**Test.** `LiveUpdateTest.AChangeOfFilteringKeepsMappingsAtTheSessionQuota`.
