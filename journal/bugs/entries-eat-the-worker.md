# A few typed calls got their worker killed

**Who found it.** A tester of the limits that the project admitted, a model that wrote none of the code.

**How it showed.** 24 runs set entries in files of 9 MB, and the kernel killed their worker of 2 GiB.

**Cause.** A parsed file takes 250 to 370 bytes for each entry, and nothing counted that. The same went for `entry`, for a rewrite at submission, and for merges in a refresh, a repair, a search or git. A draft that had copied its base was counted once.

**Fix.** All of those go through `Branch.parse`, which estimates the memory from the text's lines and commas, and waits for it. Tenants take turns. That memory is apart from the branches' pool, since a branch with a loan may not wait for the pool, and a parser waits for nothing.
A file that could never fit gives a typed call `ENOMEM`, and is otherwise replaced whole or conflicts. A draft's copy is borrowed from the pool.

**Test.** `merging/entries-eat-the-worker`, `TestAFileIsNotParsedWithoutTheMemoryForIt`, `TestAParsedFileHoldsLessThanItsCost`, `TestWorkWaitsForRoomAndIsRefusedIfItCouldNeverFit`.

**Cost.** Files this large are parsed one at a time on such a worker. One of the script's runs alone takes about 6 s of the worker's CPU, so 24 outlast its two minutes. Most also get `ENOMEM`, since their drafts fill the pool.
