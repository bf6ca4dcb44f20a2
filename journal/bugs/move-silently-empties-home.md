# A move emptied $HOME unannounced

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** With about as much scratch as the branch's memory limit, `/tmp` and `$HOME` arrived empty.

**Cause.** The sandbox read the whole archive into memory and was killed, and the worker ignored that.

**Fix.** Archives are packed and unpacked in pieces, large files too. A worker that fails to unpack one does not take the branch. If that fails for `branch open --from`, the first `exec` says so.

**Test.** `faults/clients/move-silently-empties-home.sh`.
