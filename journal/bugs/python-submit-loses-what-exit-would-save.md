# Python's `submit` lost what an exit would save

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** A row stayed in an ignored write-ahead log, and `gzip` and `zipfile` files landed cut short.
- **Cause.** `submit` flushed only plain files, and the program is then killed.
- **Fix.** It goes through all the standard library's writers from the top layer down, closes those that need it, and checkpoints each open database. It raises if it cannot.
- **What failed, and what is left.** On paper: running the exit in a fork, or running `atexit` handlers, spoils the program's files and pools for a repair. Other libraries' writers must still be closed by hand, and threads joined, since an idle pool's never end. A tester found that the first fix missed `dbm`, and raised for a busy database that was scratch.
- **Test.** `TestASubmissionSavesWhatAnExitWould`.
