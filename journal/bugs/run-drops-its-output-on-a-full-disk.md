# `run` dropped its output on a full disk

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** `run --dry-run >file` exited 0 with an empty file.
- **Cause.** Every error of writing but a closed pipe was ignored.
- **Fix.** It waits for the receipt, prints that, and then fails and says how to fetch the output.
- **Test.** `TestCommandsThatDidNotDoTheirJobFail`.
