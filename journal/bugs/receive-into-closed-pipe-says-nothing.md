# `message receive` died with the message

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** Into a closed pipe, it took the message and said nothing.

**Cause.** SIGPIPE ended it before the write could fail.

**Fix.** It ignores that signal, so it exits 5 and names the run whose log has the message.

**Test.** `faults/libraries/receive-into-closed-pipe-says-nothing.sh`.
