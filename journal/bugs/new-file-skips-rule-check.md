# A new or deleted file skips its rule's check

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A run that created or deleted a file landed, though the check of that file's rule would have failed.

**Cause.** `entry.rewritten` and the gateway's `rewrites` ask for a file both before and after. `docs/merging.md` says in one place that a check runs when a file is rewritten, and in another that it must pass before a change lands. Release 0.4 said both too, and the stronger stands.

**Fix.** Every file that a branch or an import writes gets its rule's check, whether or not it was there before. So no content reaches such a path unchecked, even by a deletion and then a creation, or by a rename. An import that writes any file now depends on the policy. One that needs a check is limited to 128 MiB, so a larger first import under such a policy is refused, and the changelog says to set the policy afterwards. A restore sets it last already.

**Deletions.** They were first left out, since most checks read their file, which would then be impossible to delete. But that is what such a check declares, and the other choice let a run remove a file that its check needs. A deletion now counts, in a branch and at the gateway, and so does a rename away. The checks that `policy suggest` offers pass once their project's manifest is gone.

**Test.** `faults/rules/new-file-skips-rule-check.sh`: a run, a rename, an import and a revert. Its case `delete` removes a file. `TestEveryCommitPassedItsChecksOnWhatLanded` crosses every kind of change with every route.
