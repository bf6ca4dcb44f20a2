# An ignored file landed

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its path had once held a renamed file.
- **Cause.** The mark of being tracked stayed with the path.
- **Fix.** It goes when the file does.
- **Test.** [faults/branch/ignored-name-stays-tracked.sh](../../faults/agents/ignored-name-stays-tracked.sh), which fails at 9887434.
