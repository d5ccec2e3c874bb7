# OPS-55: `get switches` kept the former version after a restart in place

**Found by.** A model, from the source.

**Symptom.** An upgraded gateway was listed with the version that it first registered with.

**Cause.** A restart in place keeps the incarnation, so nothing registers again.

**Fix.** The view takes the version from the process's latest Hello.

**Cost.** A controller that the process has not connected to since that controller's start shows the stored version.

**Test.** `SwitchReplacementTest.RestartInPlaceShowsTheNewVersion`.
