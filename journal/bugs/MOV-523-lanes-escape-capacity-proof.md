# MOV-523: slices with lanes escaped the capacity proof between sites (fixed)

**Found by** a model tester of earlier leads. Two slices of 12 Mbit/s both moved behind a link of 20 Mbit/s, waited for up to 32 s, and dropped thousands of packets.

**Cause.** A primary reports rates by lane ID. The controller found no record under that ID, and so neither a site nor a path.

**Fix.** Both lookups resolve a lane to its gateway, through the vswitch's ports. The second move now aborts, and nothing is lost.

**Cost.** None measured.

**Test.** `SiteTrafficTest.TotalsIncludeTheLanesOfAnotherSlice` fails without the fix.
