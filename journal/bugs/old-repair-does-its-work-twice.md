# A repair that knew only of conflicts did its work twice

- **Found by.** The author of mending foresaw it. A tester, a model that wrote none of the code, showed it at b03dd919.
- **How it showed.** `--repair` added one to a file, as its agent had. After a failed check it ran on the agent's draft, and the run landed two.
- **Cause.** A failed check was given to every repair command and `branch commit` loop. Unlike a conflict, it drops no write.
- **Fix.** Only a program that asks is given one. Three ways to guess [each missed something](../mending-a-failed-check.md#work-that-is-done-twice).
- **Test.** [faults/checks/old-repair-does-its-work-twice.sh](../../faults/checks/old-repair-does-its-work-twice.sh), which fails at b03dd919.
