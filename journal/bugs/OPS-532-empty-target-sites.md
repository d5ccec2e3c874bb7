# OPS-532: `"to_sites": []` evacuated a site to any other

**Found by** a model tester of the API's answers, with a script whose list of permitted sites was empty. The request got 202, and a primary moved
to a site that nobody had named.

**Cause.** Protobuf cannot tell an empty list from none, and this field was missing from the fields that the readers refuse when empty.

**Fix.** It is listed, so the API answers 400. **Remains:** `settings 'site_schedules=[]'` still keeps every entry.

**Test.** `ExplicitValues.AnEmptyListOfTargetSitesDoesNotAllowEverySite`.
