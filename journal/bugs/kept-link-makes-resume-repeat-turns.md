# A kept link made a resumed run repeat its turns

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** `--keep ~/state` left that out if it was a link, so the run found no state and committed its first turns twice.

**Cause.** Only the link's target was saved.

**Fix.** Every link on the way to the target is saved too, in the scratch folders and in the workspace.

**Test.** `faults/clients/kept-link-makes-resume-repeat-turns.sh` and `TestASnapshotKeepsTheLinksThatLeadToWhatItKeeps`.
