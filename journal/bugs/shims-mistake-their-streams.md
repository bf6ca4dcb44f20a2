# `rg`, `grep` and `git` in a run mistook their streams

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** `/dev/stdin` beside a directory was searched as empty. A search matched the file that its own output went to. `git -C` of a missing directory exited 0.
- **Cause.** The real program was started without the input, and the other two were not checked.
- **Fix.** Each is handled as the real program does, but `grep` gives no warning for its own output.
- **Test.** [faults/search/shims-mistake-their-streams.sh](../../faults/search/shims-mistake-their-streams.sh).
