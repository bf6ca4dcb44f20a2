# `git mv` and `git rm` accepted what git refuses

- **Found by.** A model that also wrote the fix, in a seeded comparison with git.
- **How it showed.** In a run, `git mv -f .env config` put an ignored file over a tracked one, and it landed. An ignored folder could be moved too. `git mv -f a a` exited 0, and so did a `git rm` that named a file for the second time, which went on to remove the others that it named.
- **Cause.** Both commands looked only at the files, and not at what is tracked.
- **Fix.** `mv` asks whether its source is scratch, and whether the target lies within it. `rm` asks the run's index.
- **Test.** [faults/git/mv-and-rm-accept-too-much.sh](../../faults/git/mv-and-rm-accept-too-much.sh), whose four cases compare with git and fail without the fix.
