# OPS-94: the dashboard's filter denied older events

**Found by** an independent test of the dashboard with 300 slices.

**Symptom.** A gateway's crash raised 300 `AttachmentDown` events. Filtered by one of those slices, Events said "None".

**Cause.** The page holds the latest 100 events, operations and moves, and filters only those.

**Fix.** A filtered section whose list is full says that it covers only the latest 100. The API has no filter with which the page could request older ones.

**Cost.** None.

**Test.** `test_the_filter_says_that_it_omits_older_events`.
