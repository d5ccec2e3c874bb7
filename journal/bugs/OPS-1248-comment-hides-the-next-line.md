# OPS-1248: a comment with a rare line end hid the next line

**Found by** a model tester of the operator's tools. A comment ended with U+2028 or U+0085, or with a lone carriage return in a UTF-16 file. `validate` exited with 0, and the `drop` rule on the next line was missing.

**Cause.** yaml-cpp ends a line at none of these. The guard for a lone carriage return skipped UTF-16, which yaml-cpp decoded itself.

**Fix.** UTF-16 is converted first, so every file passes the same guards. YAML 1.1 and 1.2 disagree on U+0085, U+2028 and U+2029, so a comment with one is refused, with its line.

**Second fix (OPS-1460).** A model tester of the fix hid a line behind `19" rack  # note`, whose quote passed for the start of a string. Opening a string only at the start of a value was broken too, by a quote inside a value (OPS-1481), so strings are no longer recognized at all. The first tester also found that an odd number of UTF-16 bytes was accepted, and that a separator at the end of its line, which hides nothing, was refused.

**Cost.** Such a character is also refused after a `#` in a string, except in JSON; the escapes `\L`, `\P` and `\N` remain. UTF-16 with an unpaired surrogate or a control character is refused.

**Test.** `YamlComments.NoLineEndHidesTheNextLineInAComment` failed without the fix. The tester's script holds.
