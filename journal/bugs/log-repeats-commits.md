# `log` listed a commit twice under `retain`

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** An import passed out of the kept history while its changes were being listed, and the newer commits came again.
- **Cause.** A range that met collected history was read again in a shorter form, though part of it was on the page already.
- **Fix.** The page ends at such a commit. `runs` had the same flaw by reading, and now forgets what a failed range gave.
- **Test.** [faults/clients/log-repeats-commits.sh](../../faults/commands/log-repeats-commits.sh). It is a race. `TestNoRunIsListedTwiceWhenHistoryGoesBetweenPages` covers `runs`, and fails without the fix.

Four tries did not show it. Those that asked for a directory's log were answered by another path, which does not scan.
