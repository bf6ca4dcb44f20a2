# A bisection never ends across refreshes (open)

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** With a refresh between its steps, `git bisect` tested the same commit for ever.
- **Cause.** A refresh puts the rivals' changes in a child of the commit under test, and `git bisect good` marks that child. The next step takes those changes back, so the next refresh may drop a write.
- **Test.** [faults/git/bisect-never-ends-across-refreshes.sh](../../faults/git/bisect-never-ends-across-refreshes.sh), which is expected to fail.

**Considered, and not built.** The verdict could be given to the parent. But the files that were tested had the rivals' changes, so git could blame the wrong commit, which is worse than no answer. Each step could also still cost an abort.
A sound fix must keep a refresh out of the working tree until the bisection ends.
