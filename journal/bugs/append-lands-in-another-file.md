# `append` in a run went to another file

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A full path made `workspace/NEWS`.
- **Cause.** The working directory was ignored.
- **Fix.** The path is resolved as other programs would.
- **Test.** [faults/branch/append-lands-in-another-file.sh](../../faults/agents/append-lands-in-another-file.sh), which fails at 9887434.
