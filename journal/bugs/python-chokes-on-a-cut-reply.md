# Python raised a bare error for a cut reply

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** `start` raised `JSONDecodeError`, with no id, while the run landed.

**Cause.** `http.client` takes a reply that is cut before its length for a whole one with no body.

**Fix.** A body that is not JSON counts as a broken connection, so the call is sent again.

**Test.** `faults/libraries/python-chokes-on-a-cut-reply.sh`.

Found beside it by reading: a forked process waited on its parent's probe, whose thread it lacks. It now sends its own.
