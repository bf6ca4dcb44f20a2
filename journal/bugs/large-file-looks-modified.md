# A large file looked modified

**Who found it.** A tester of the gaps that the journal admits, a model that wrote none of the code.

**How it showed.** A file of over 8 MiB had a wrong id, stayed modified after `git mv`, and failed every check for a clean tree.

**Cause.** Its id was made up, to save fetching it.

**Fix.** It is hashed like any other, a piece at a time. A worker therefore fetches it once when git first opens its directory, which was not timed. A snapshot of 0.4 keeps its made-up ids.

**Test.** `faults/run git/large-file-looks-modified`.

Storing the id with the body would save that fetch, but not for files that are already stored.
