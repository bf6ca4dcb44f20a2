# Cheaper records of folders, and copies of caches

[The exact fixes](costs-of-exact-fixes.md) made a folder's import and a warm check slower. Times are in ms, three each in turn, on three cores of a machine with a load near 80 and a shared disk.

## A folder's record

The profile of importing one edit among 50,000 files had 240 ms in decoding the note's JSON twice, 70 in encoding it, and three builds of one set of paths. The files now follow the JSON as plain records, which are read without an allocation each, and the set is built once. The two changes were not timed apart.

| | 0.6 | before | now |
| --- | --- | --- | --- |
| a first import | 552, 586, 606 | 824, 902, 911 | 734, 741, 744 |
| one edit | 540, 557, 561 | 1,031, 1,112, 1,114 | 756, 774, 815 |
| a first import of 500 files | 45, 49, 74 | 63, 63, 86 | 60, 61, 169 |

Trusting sizes and times, as git's index does, would spare reading the files, which is half of the CPU. That is a guess, so it was not built.
What is left is the record itself: about 100 ms to read it twice, 50,000 entries in three maps, and a synced write.

## A check's copy of `/cache`

A checked run whose set-up left 1,000 files, as the mean of ten in a row:

| | 0.6 | before | four files at once | and the next copy made ahead |
| --- | --- | --- | --- | --- |
| no pause | 39, 43, 46 | 182, 199, 236 | 94, 128, 293 | 80, 100, 113 |
| 0.3 s apart, while the disk stalled | 45, 288, 1,039 | 167, 268, 1,272 | 170, 208, 805 | 85, 94, 96 |

A spare is the same plain copy, which no program has seen. It costs one more copy on the disk for each result that is in use.
Lending a copy again if its inodes' times show no change was dropped on paper: a write within one tick of the clock, or through a mapping, need not show.
The first spare was bounded by the result's blocks. A tester, a model that wrote none of the code, filled a disk with a file that has holes, since a copy has none. It is now bounded by what it writes. A check's own copy of such a file is still counted by its blocks.
Each check still costs a copy and its removal, so runs without a pause wait for the disk.

## `status` and `commit`

No cost of their own showed. Ten runs of `git status` took 1,158 to 1,380 ms in 0.6, 996 to 1,115 before and 905 to 1,037 now. Ten of `commit -a` took 787 to 1,420, 877 to 1,382, and 871 to 921.
