# `exec` exited 137 when its branch ended

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** That looked like the command's own death.
- **Cause.** A command with no exit code was given that of a kill.
- **Fix.** The call waits for the receipt or the new sandbox, and fails.
- **Test.** [faults/clients/exec-137-when-branch-ends.sh](../../faults/open-branches/exec-137-when-branch-ends.sh), which fails at 9887434.
