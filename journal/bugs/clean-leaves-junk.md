# `git clean` left junk

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A new file in a tracked folder landed.
- **Cause.** That folder looked new.
- **Fix.** Each folder with unchanged files gets a stand-in.
- **Test.** [faults/git/clean-leaves-junk.sh](../../faults/git/clean-leaves-junk.sh), which fails at 9887434.
