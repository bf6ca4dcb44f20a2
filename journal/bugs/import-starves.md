# An import starves

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Eight in a row lost.
- **Cause.** It had one attempt, and never reserved.
- **Fix.** The client tries again in a run that holds the lost paths, and after three losses the whole directory. It compares only once those are held, which takes a call of its own and a ticket.
  This replaces the git import's twelve tries with random rests.
- **Test.** [faults/reservations/import-starves.sh](../../faults/reservations/import-starves.sh), and `TestAnImportLandsBesideWritersOfItsFiles`.

A folder has no base to merge from, so its next try replaces what the winner wrote, just as an import that began a moment later would. At first nothing said so, where 0.3 had reported a conflict.
`import` now names each such path (`TestAFolderImportNamesTheCommitThatItReplaces`).

We meant to retry within one run, as an agent does. But stores tag a chunk's rows with the run's serial, so the commit of a second attempt would publish the first one's chunks too.
Each try is therefore a run of its own, and an import with a chosen id still has only one.
