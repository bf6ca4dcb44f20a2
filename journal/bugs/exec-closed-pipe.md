# `exec` into `head` froze its command

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It kept its place for good.
- **Cause.** The command line died without sending a kill.
- **Fix.** It catches `SIGPIPE` and `SIGHUP`.
- **Test.** [faults/clients/exec-closed-pipe.sh](../../faults/open-branches/exec-closed-pipe.sh), which fails at 9887434.
