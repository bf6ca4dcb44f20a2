# A loop that redoes its work after any failure lands it twice

- **Found by.** The author of exit 7. A model that judged the changed tests found that none showed it any more.
- **How it shows.** A script adds one to a file until `branch commit` or `submit` exits 0. The check fails on the first result and passes on the second, so two land. Under 0.5 the failed check ended the run, and nothing landed.
- **Cause.** A failed check drops no write, and work that is done again looks like a mend.
- **Fix.** A failed check goes only to a caller that [has asked for it](../mending-a-failed-check.md#who-has-to-ask), with `--mend`.
- **Test.** [faults/checks/loop-on-any-failure-works-twice.sh](../../faults/checks/loop-on-any-failure-works-twice.sh), which fails at 0a5231bd and passes under 0.5.
