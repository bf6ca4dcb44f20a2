# A run was killed for a disk that something else filled

**Who found it.** A tester of the limits that the project admitted, a model that wrote none of the code.

**How it showed.** A run wrote and deleted 600 MB in `/cache`. Another program then took most of the disk, and the run was killed. A hostile run, whose writers nobody waited for, [was not](nameless-files-fill-the-disk.md).

**Cause.** What a run had written stood for what it held. That is too much for one that deletes its files, and too little where the kernel has forgotten a process's count.

**Fix.** Once the disk has lost four fifths of its room, the worker pauses each sandbox and looks at its descriptors and mappings. A paused thread is in no system call, and moves nothing meanwhile.
A run holds the nameless files found there, and the cache's files that changed since it began, up to what it wrote.

A search can miss files if a socket's queue has descriptors, the run has used Landlock, its threads do not stop, or `/proc` cannot be read. Such a run still counts as holding all that it wrote.
That figure now includes forgotten processes: the cgroup has their CPU time, and each second of it counts as 16 GiB. A run with descriptors in a queue also answers for what its tenant's ended senders wrote.

**Test.** `sandbox/innocent-run-killed-for-space`, `sandbox/nameless-files-fill-the-disk:cache-unreaped`, `sandbox/only-the-holder-is-killed-for-space`.

Counting only recent writes was the first idea, and was not built: it would still kill a build that writes and deletes while the disk fills.

**What is left.** A run that cannot be searched, and wrote much, can be killed for another program's files. One that is handed files by a run that then ends, and defeats the search otherwise than by a socket, is not charged for them.
Without cgroups, forgotten processes count for nothing.
Nothing says which run made a named file in a shared cache, so [each that stored as much](cache-keeps-a-small-disk-full.md) is suspected (the case `named`).
