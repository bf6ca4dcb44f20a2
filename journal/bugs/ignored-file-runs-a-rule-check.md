# A file that never lands ran its rule's check

**Who found it.** A tester of the fixes to checks, a model that wrote none of the code.

**How it showed.** Under a check for `**/package.json`, a run that filled an ignored `node_modules` had to pass that check, and aborted if it failed. No release did so.

**Cause.** The [fix for new files](new-file-skips-rule-check.md) counted every file that a branch had made, scratch too.

**Fix.** A sealed branch remembers which files it left out, and those have no check.

**Test.** `faults/rules/ignored-file-runs-a-rule-check.sh`, which also shows that an ignored file that does land is checked.
