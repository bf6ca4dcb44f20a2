# `git apply` refused a diff

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A file had become a link.
- **Cause.** That was printed as a change of mode.
- **Fix.** It is a deletion and a creation.
- **Test.** [faults/apply/diff-of-link-not-applicable.sh](../../faults/commands/diff-of-link-not-applicable.sh), which fails at 9887434.
