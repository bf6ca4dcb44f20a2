# A large run kept the stores full

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading. It was then shown on a running cluster.
- **How it showed.** A run with a time limit of 20 s wrote 150 MiB for stores of 100. It was still staging after two minutes, and every other run was refused with `disk`.
- **Cause.** Staging waited for room, and only the run's own end would have freed its bodies.
- **Fix.** Each request says how many bytes came before it. A full store that would have room without them says so, and after 40 s of that the run is aborted with `limit`. It stages nothing more, so it gets its receipt. A commit that did not fill the disk still waits, since its end would free too little.
- **Cost.** Such a run's changes and long output are lost, where it used to land if stores were added in time.
- **Missed at first.** [Several runs](runs-that-fill-the-stores-together.md) that fill the disks only together, and [an import](large-import-keeps-the-stores-full.md) that does so over many parts.
- **Test.** `faults/store/large-run-keeps-the-stores-full.sh`.
