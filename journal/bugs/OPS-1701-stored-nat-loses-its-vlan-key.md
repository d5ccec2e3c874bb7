# OPS-1701: the API omits `separate_vlans` of a NAT from 0.3.1

**How it showed.** `test_released_data.py` failed for the archive of 0.3.1, whose API answered `"separate_vlans": false`. No release has the bug.
A slice that was created from such an answer, or from `zinnia export`, began to separate VLANs.

**Cause.** The field became `optional` with a default of true, and a NAT of 0.3.1 is stored without it.

**Fix.** A slice's view has an explicit false for such a NAT. Applying that view to the same slice changes nothing.

**Test.** `UpgradedDefaultsTest.TheExportOfAStoredNatKeepsItsVlanBehavior`, and `test_released_data.py`, which failed before the fix.
