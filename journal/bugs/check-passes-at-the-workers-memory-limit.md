# A check passed though its worker's memory had refused it

- **Found by.** A tester of the kernel's and libraries' contracts, a model that wrote none of the code.
- **How it showed.** Under cgroup v1, other tenants filled the sandboxes' memory while the worker stalled. A write to a pipe got `ENOMEM`, and `! zcat | grep` passed.
- **Cause.** At that limit the kernel kills nobody, and fails system calls. The watch took it that a lack of memory always ends in a kill.
- **Fix.** The BPF program marks a check that got `ENOMEM` outside of mapping memory, or `EFAULT` from a read. It fails if all sandboxes together also met their limit while it ran.
- **Test.** The finder's script.

Neither sign is enough alone: cached files meet the limit all day, and programs get those errors for other reasons. The first fix counted any `EFAULT`, and a second tester found that it refused `rg`, since Rust probes `statx` with a bad address. A worker with cgroup v1 and no BPF still misses this.
