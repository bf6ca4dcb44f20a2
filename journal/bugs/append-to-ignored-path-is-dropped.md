# `append` to an ignored path did nothing

- **Who found it.** A tester of the libraries, a model that wrote none of the code.
- **How it showed.** Outside a run it exited 0 and made an empty commit.
- **Cause.** The new file was scratch, though no program was there to use it.
- **Fix.** It lands whatever `.gitignore` says. A path under `.git` is refused.
- **Test.** [faults/libraries/append-to-ignored-path-is-dropped.sh](../../faults/api/append-to-ignored-path-is-dropped.sh).
