# A repair paid a debt with a like name

- **Who found it.** A reviewer of the design, a model that wrote none of the code.
- **How it showed.** A file called `context:k` and the context key `k` were both stale. The repair read only the file, and the run committed the key's old value.
- **Cause.** Debts, written names and dropped writes were kept by the name in the report, which both shared. So did the key `a*` and the listing of `a/`. A missing folder `context:a` paid for the key `a/k`.
- **Fix.** A path that begins like a key's name has `./` before it, so that a name stands for one thing, in the report too. The name that a key shares with a listing is owed until both are read.
- **Considered.** A typed key beside each name. Snapshots and kept changes store only names, so that needed a new format, and the report would still have had two lines alike.
- **Test.** [repair-pays-with-a-like-name.sh](../../faults/refresh/repair-pays-with-a-like-name.sh).
