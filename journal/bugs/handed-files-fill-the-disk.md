# Files that a run was handed fill the disk (open)

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it shows.** A long run that has used Landlock opens and deletes what short runs leave in `/cache`. It is never stopped, and another tenant's run is killed for space.
- **Cause.** Such a sandbox cannot be searched, and is charged only what it wrote itself.
- **Not yet tried.** Charging it all that its tenant's ended runs wrote. Codex uses Landlock, so that may kill innocent runs on a disk that something else fills.
- **Test.** `faults/sandbox/handed-files-fill-the-disk.sh`, which is expected to fail.
