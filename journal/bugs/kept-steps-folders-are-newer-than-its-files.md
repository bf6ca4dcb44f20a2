# A kept step's folders were newer than its files

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** Once a set-up step was skipped, a check that wanted nothing newer than the step's stamp refused every good change.
- **Cause.** [The step's files got their first times](setups-cache-is-no-plain-folder.md), and its folders got the time at which they were made again.
- **Fix.** The record has the time of each folder that the step changed, and that is shown until the check changes the folder. The run's own folders had the same fault, since they can be later than the checkout's last file. They now go back with the checkout.
- **Test.** `TestAKeptStepsFoldersKeepTheirTimes`.
