# A secret stayed on its worker's disk

**Who found it.** A tester of the limits that the project admitted, a model that wrote none of the code.

**How it showed.** An agent saved a secret in `~/.netrc`. After the run and the worker had ended, the disk's free blocks had it in plain text.

**Cause.** A scratch volume is a plain file, which was only deleted. So are spill files, which get a branch's large ignored files and the `$HOME` of a branch that moves.

**Fix.** ext4 encrypts the content, names and link targets in a volume's two folders. The worker encrypts spill files with AES-CTR. Each volume and file has a random key, which is only in memory.
A kernel without `CONFIG_FS_ENCRYPTION` keeps scratch space in memory. dm-crypt would cover more, but our tests' kernel lacks it. Overwriting would miss a killed worker's volumes.

**Test.** `security/secret-stays-on-the-workers-disk`, `TestNothingInTheFoldersReachesTheDiskInPlainText`, `TestASpillReadsBackWhatItsDiskDoesNotShow`.

**What is left.** ext4 does not encrypt extended attributes, sizes or times. `/cache` is meant to last, and is plain. A disk that keeps two versions of one spill block shows how they differ. The cost in CPU was not measured.
In encrypted folders ext4 refuses `fallocate --collapse-range` and `--insert-range`, and links whose targets have over 4,093 bytes. A tester of the fix found that those had worked before.
