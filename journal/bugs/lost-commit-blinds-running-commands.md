# A commit that lost gave running commands wrong answers

- **Who found it.** A tester of features in combination, a model that wrote none of the code.
- **How it showed.** While a commit was parked, `test -f` failed for files that exist. The command went on, and its list landed with the next commit.
- **Cause.** A sealed branch refused every call, and the programs outlived the refusal.
- **Fix.** Calls wait for the verdict. After a conflict they go on at the old snapshot, and the repair comes after that: it pauses programs between system calls, so it would wait for ever for one that was waiting for it. A repair in place works out the effects once more.
- **Test.** `faults/crossings/lost-commit-blinds-running-commands.sh`. `TestACallWaitsForTheVerdict` in `branch`.
