# A restored snapshot landed an undo

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After a backup and a restore, a snapshot in which git had undone a rival's commit landed.

**Cause.** The list of such files was saved only with the repository.

**Fix.** Saved work has the list whether or not it has the repository.

**Test.** The finder's script, run by hand.
