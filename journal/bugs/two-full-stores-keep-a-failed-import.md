# Two full stores keep a failed import

- **Who found it.** A tester of the fixes to stores and gateways, a model that wrote none of the code.
- **How it showed.** Each of three stores was restarted during an import that was too large for them. Once it was given up, two stayed full, and every run was refused with `disk`. Reads and `verify` worked. Release 0.4 has it too.
- **Cause.** A store deletes an import's bodies only after applying its end, and must first fetch the bodies of every chunk that it missed. A full replica starts afresh only if both others are sound.
- **Fix.** None yet: it is open. Letting two replicas start afresh would leave commits with one copy. A store could instead read ahead in the log, and skip the chunks of a run that ends with no commit. That was not tried.
- **Test.** `faults/store/two-full-stores-keep-a-failed-import.sh`, which is expected to fail.
