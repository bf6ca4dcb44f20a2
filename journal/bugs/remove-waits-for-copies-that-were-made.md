# A gateway could not be removed though another had its requests

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** Two gateways of 256 MiB both kept four requests of 4 MB. One was drained, and 40 s later still could not be removed.
- **Cause.** A drained gateway hands over every request again. Since [an earlier fix](second-copies-pass-the-memory-bound.md), the other needed room even for one that it had.
- **Fix.** It first looks whether it has the request.
- **Test.** `faults/operator/remove-waits-for-copies-that-were-made.sh`.
