# A file in `HEAD` did not land

- **Who found it.** A tester of features used together, a model that wrote none of the code.
- **How it showed.** An agent committed a file, and later ignored its name. The status was clean, and the run landed without it.
- **Cause.** That of [stash-loses-moved-ignored-file](stash-loses-moved-ignored-file.md).
- **Fix.** The same. An agent that has added a file by mistake must now untrack it, as in any clone. The refusal of `git rm --cached` says how.
- **Test.** [faults/crossings/committed-file-does-not-land.sh](../../faults/git/committed-file-does-not-land.sh).
