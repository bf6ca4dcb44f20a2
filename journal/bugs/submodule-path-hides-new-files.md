# Git hid new files at a submodule's path

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** They landed, though `git status` showed nothing.
- **Cause.** See [the fuller entry](index-hides-what-lands.md).
- **Fix.** The same.
- **Test.** [faults/tools/submodule-path-hides-new-files.sh](../../faults/git/submodule-path-hides-new-files.sh).
