# A receipt suggests an `apply` that is refused

- **Found by.** Following the guide's section on mailboxes.
- **How it shows.** A run receives a message, writes a file and fails. Its receipt says to land the changes with `apply`, which rightly refuses, and says to run it again.
- **Cause.** `applyHint` does not know that the kept work has a receive.
- **Why it is open.** It gives no wrong result.
- **Test.** The script of this name, which is expected to fail.
