# A new or deleted file skips its rule's check (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A run that created or deleted a file landed, though the check of that file's rule would have failed.

**Cause.** `entry.rewritten` and the gateway's `rewrites` ask for a file both before and after. `docs/merging.md` says in one place that a check runs when a file is rewritten, and in another that it must pass before a change lands. Release 0.4 said both too, and the stronger stands.

**Fix.** None was tried. Runs, imports and the judging of projects must change together. An import that needs a check is limited to 128 MiB, so a larger first import under such a policy would be refused until that limit goes.

**Test.** `faults/rules/new-file-skips-rule-check.sh`, whose two cases are expected to fail.
