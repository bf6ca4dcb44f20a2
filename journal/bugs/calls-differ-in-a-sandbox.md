# Some calls differ in a sandbox (open)

**Who found it.** The model that fixed [`bind`](bind-fails-with-eintr.md), and a tester of [the encryption](secret-stays-on-the-workers-disk.md).

**How it showed.** With a signal each millisecond and no `SA_RESTART`, 121 of 5,000 calls of `sendmsg` failed with `EINTR`, and 193 of `fallocate`. In `/tmp`, a link to 4,095 bytes and `fallocate --collapse-range` failed.

**Cause.** A signal interrupts a call that seccomp holds for the worker. ext4 refuses the other two in an encrypted folder.

**Fix.** None. These were judged on paper:

- `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after the worker has taken the call. It would also keep a paced `fallocate` from being paused.
- Without the holds, a sandbox could be reused while another has its descriptors, and `fallocate` could fill a disk between two looks.
- Without encryption, secrets stay on the disk.

**Test.** `faults/admitted/calls-differ-in-a-sandbox.sh`, which is expected to fail.
