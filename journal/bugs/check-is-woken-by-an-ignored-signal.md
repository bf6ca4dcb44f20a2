# A check is woken by a signal that it ignores

- **Who found it.** The watch's author, by reasoning. A tester, a model that wrote none of the code, showed it.
- **How it shows.** When a child exits, its parent's `epoll_wait` gives `EINTR`, and its write of 1 MiB to a full pipe returns 65,536. Neither does in release 0.5, or for an agent.
  A stopped process also shows as `t` in `ps`, and not as `T`.
- **Cause.** Linux discards no signal for a traced thread.
- **Why it is open.** The tracer could have the call made again, but with its whole timeout. That would make timers late in the many programs that handle `EINTR`, for the few that do not.
  Without `ptrace`, a worker that is not root could not see a refused fork, descriptor or write. Debuggers are a separate matter: the filter refuses `ptrace` in every sandbox, as it did in 0.5.
- **Test.** The script of this name, which is expected to fail.
