# Go's campaign garbled a file's name

**Who found it.** A tester of the client libraries, a model that wrote none of the code.

**How it showed.** Go's Campaign.Start turns a byte that is not UTF-8 into U+FFFD, so the run commits to another file and the campaign succeeds.

**Cause.** The client's JSON encoder replaced bytes that are not UTF-8.

**Fix.** The client refuses such a line.

**Test.** `faults/libraries/go-campaign-garbles-a-file-name.sh`.
