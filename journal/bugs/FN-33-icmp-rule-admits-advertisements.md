# FN-33: an `icmp` rule admits router advertisements

**Found by** a model's review of the manual, which stated it as a limit.

**How it showed.** A rule that allowed ping forwarded any neighbor's router advertisements and redirects.

**Cause.** The rules saw these messages only as protocol `icmp`.

**Fix.** An `allow` rule with a protocol matches them only if its `source` lists a link-local prefix, as the manual's example does.
Rules that drop, and rules for all protocols, are unchanged.

**Cost.** A slice that relied on a general `icmp` rule for its hosts' routes needs a rule with `source: fe80::/10` before the upgrade.

**Test.** `RouteControlTest.AnIcmpRuleAdmitsItOnlyWithALinkLocalSource` failed without the fix.
