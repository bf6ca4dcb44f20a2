# A check that was refused room in a mapping passed

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** A check read into a mapped file until `/dev/shm` was full, ignored the error, and passed. So did one that used `MADV_POPULATE_WRITE`.
- **Cause.** Where the kernel touches such a page, the call ends short or with `EFAULT`, and there is no `SIGBUS`. Any call may do that, and only those that write were watched.
- **Fix.** The filter stops each shared mapping of a file that can be written. Once a file system has less room than is mapped, every call is watched.
- **Still open.** A mapping that `mremap` enlarges or `mprotect` makes writable is not counted. Nobody has shown that.
- **Test.** The script of this name.
