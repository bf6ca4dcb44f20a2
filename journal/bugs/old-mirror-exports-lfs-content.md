# A mirror of 0.4 exported an LFS file's content

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After a new client's import, 0.4's `export --git` wrote a file's content where a pointer belongs.

**Cause.** Notes now hide paths behind hashes, which 0.4 takes for paths.

**Fix.** The gateway refuses to replay such a note to a program that does not say it understands them.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
