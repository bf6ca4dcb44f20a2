# A look at a stale file hid the dropped edit

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** After `ls -l` in a repair command, `refresh` printed nothing, and the run committed without the agent's edit.
- **Cause.** A refresh left out each debt that was paid, with its dropped edit.
- **Fix.** A dropped edit is printed until it has been made again, and always in a repair command's first refresh. `branch commit` prints it too, and Python's `NeedsRepair` has it in `changes`.
- **Test.** `faults/refresh/a-look-hides-the-dropped-edit.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
