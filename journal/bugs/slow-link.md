# `cat` never ended on a slow link

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It reconnected every 3 s.
- **Cause.** A frame of 1 MiB took longer than a ping may.
- **Fix.** Frames have 16 KiB.
- **Test.** [faults/clients/slow-link.sh](../../faults/commands/slow-link.sh), which fails at 9887434.
