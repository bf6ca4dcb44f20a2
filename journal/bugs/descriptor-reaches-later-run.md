# A descriptor reaches a later run

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A dry run reads another run's scratch file, and writes through its socket.
- **Cause.** A descriptor that was passed through `/cache` outlives its command, and the sandbox is reused.
- **Fix.** The seccomp filter holds `sendmsg` and `sendmmsg` for the worker, and a sandbox that has made a held call is never used again.
- **Test.** [faults/workers/descriptor-reaches-later-run.sh](../../faults/security/descriptor-reaches-later-run.sh), which fails at 9887434.

Checking the peer's credentials would have guarded the socket and not the scratch space. The cost is a round trip to the worker for each such call, and a new sandbox afterwards. It was not measured apart.
