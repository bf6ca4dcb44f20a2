# `merge-file --json` garbled Latin-1

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Bytes that are not UTF-8 became U+FFFD in `content`.

**Cause.** The command put the bytes in a JSON string itself.

**Fix.** It gives `content_base64` for those, through the function that `cat --json` uses.

**Test.** `faults/clients/merge-file-json-garbles-latin1.sh`.
