# A check that ran Node failed for lack of room that it had

- **Found by.** A model, with a check that mapped a writable file for reading, as bbolt does, and then ran Node. It was refused 6 times of 16.
- **Cause.** Node calls `pkey_alloc` as it starts, which says `ENOSPC` when the processor has no protection key. While every call was watched, the tracer took that for a full disk. After such a mapping, each `mprotect` for writing began that watch.
- **A second effect.** The watch begins by interrupting every thread. Sixteen threads in `epoll_wait` got 448 to 1,025 `EINTR`s during 8,000 such calls, and none before there were alerts.
- **Fix.** The results of `pkey_alloc` and `rt_sigreturn` are no refusals. After an `mprotect`, the tracer first looks for a hole in that thread's mappings. The same checks then had no `EINTR`, and passed 16 times of 16.
- **What remains.** After such a mapping, each `mprotect` for writing still stops: 20,000 took 3 to 10 s on a busy machine, and 0.06 s before there were alerts. A hole that is really mapped still interrupts every thread. The alert is a `SIGSTOP`, so the kernel drops a `SIGCONT` that a program has blocked. The script `checks/check-feels-its-mappings-being-watched` shows both. Its case `sigcont` needs a worker that may use BPF, as in CI.
- **Tests.** `TestAnMprotectOfAHeapInterruptsNoOtherThread`, and the case `no protection key` of `TestACommandHearsOfEachRefusalOfRoomAndNoOther`.
