# `null` in a campaign's line became an empty string

- **Found by.** A tester of the queue, a model that wrote none of the code, before the queue was released.
- **How it showed.** A `None` among a command's arguments or in its environment was accepted, and the run went ahead with an empty string.
- **Cause.** Go's JSON decoder leaves a string unchanged when it meets `null`.
- **Fix.** The line is refused by its number. Half of a surrogate pair is still read as U+FFFD, though an ordinary run from Python refuses it.
- **Test.** `TestAWrongLineIsNamed`.
