# Kept changes cannot do without a dropped write

- **Who found it.** A tester of the fixes to repairs and clients, a model that wrote none of the code.
- **How it showed.** A branch and a rival removed the same file. The branch refreshed, and was closed. `apply --repair` refused its other changes, unless the command made that file again. Release 0.4 does not have this.
- **Cause.** A repair command had to leave a net change at each dropped write's path.
- **Fix.** A removal also counts as made again if the file is gone, and a write if the command writes the same bytes. It still takes `--repair`, since equal changes may be two increments. A command cannot give up a write in favour of a rival's different one: that would look just like forgetting it.
- **Test.** `faults/apply/closed-branch-cannot-waive-a-write.sh`.
