# A masked read was committed

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** Reading a file with `branch exec` and writing it back landed `***`.
- **Cause.** Output is masked, nothing said so, and no other call read a file.
- **Fix.** [`branch read` and `write`](../reading-and-writing-a-branch.md), and a notice with masked output.
- **Test.** The script of this name, `TestMaskedOutputSaysSo` and `TestABranchsFilesAreExactAndRecorded`.
