# An import replaces a file without its rule's check

- **Found by.** It was on the list of known bugs, from a reading of the manual. The script was written later, by a model that also made the fixes.
- **How it showed.** A file that fails the check lands.
- **Cause.** Whatever starts no program cannot run one.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/rules/import-skips-rule-check.sh](../../faults/rules/import-skips-rule-check.sh), which is expected to fail.

Not built. An import has no worker on which to run a program. Refusing it would stop every pull request that changes a manifest under the checks that `policy suggest` offers. Such a file is never merged without its check.
