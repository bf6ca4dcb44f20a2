# A page of a file's log led to collected history

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** Under `retain`, `next` named a version that could not be read, so asking for the next page failed.
- **Cause.** A file outlives the commit that wrote it, and `next` was set before that commit was looked up.
- **Fix.** It is looked up first.
- **Test.** [faults/clients/log-pages-past-the-horizon.sh](../../faults/commands/log-pages-past-the-horizon.sh).
