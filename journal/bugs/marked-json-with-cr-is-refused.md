# JSON with a byte order mark and a bare CR stopped merging

**Who found it.** A tester of the fixes, a model that wrote none of the code.

**How it showed.** `merge-file` reported a conflict in such a `package.json`, which had merged before [the fix for CR endings](entry-misses-pins-with-cr-endings.md).

**Cause.** That fix spares valid JSON, and `json.Valid` does not skip the mark.

**Fix.** The mark is left out of that question.

**Test.** `TestOnlyJSONMayHaveABareCarriageReturn`.
