# TST-10: the README overstated its evidence, and the documents contradicted each other

**Found by** a model that listed the promises.

**Symptom.** The README cited one clean audit without its gaps or the unclean gateway stress. Nineteen pairs of statements disagreed.

**Cause (inferred).** Changes updated one page and not the others.

**Fix.** The evidence names those gaps. Each pair now states what the programs do. A [model reviewer](../review-of-changed-tests.md) notes that for
X4 to X8, X10, X15, X16 and X19 this is the narrower of the two statements.

**Cost and test.** None. The performance figures have not been measured again.
