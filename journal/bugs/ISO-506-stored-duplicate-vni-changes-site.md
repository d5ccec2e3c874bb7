# ISO-506: a duplicate VNI from 0.2.1 could change to a site that reached the other tenant (fixed)

**Found by** a model tester of outside assumptions. After the change of a gateway to a third site, all 100 test frames reached the other tenant's segment.

**Cause.** An attachment that had a stored VNI was exempt from the cluster's scope at any gateway.

**Fix.** The exemption holds only in the sites that the stored attachment has. `zinnia status` still does not list such duplicates: in separate underlays they are harmless, and the line could never be cleared.

**Cost.** None.

**Test.** `ClaimsTest.AVniThatTwoSitesHaveStoredCannotEnterAThirdSite` fails without the fix.
