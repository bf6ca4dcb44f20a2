# `export` left out a folder named `.Git`

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** Neither its text nor its JSON named the missing file.

**Cause.** That of [export-silently-omits-a-file](export-silently-omits-a-file.md).

**Fix.** The same.

**Test.** `faults/operator/export-omits-a-file-without-a-word.sh`.
