# Git took the index from a program that was reading it

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** `/usr/bin/git ls-files -m | git check-ignore --stdin` died of a bus error now and then.

**Cause.** Each git command removes `.git/index` with a typed call, after which the file stopped working for whoever had it open.

**Fix.** The mount keeps that file for its readers, as after `unlink`. On 3,000 files, such a pipeline went from 56 failures in 150 to none.

**Test.** `faults/run git/git-pulls-the-index-from-a-reader`.
