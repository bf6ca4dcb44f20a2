# `submit --mend` exited 7 after dropping a write

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A rival committed just as the check failed. The agent was told that its changes were still there, mended the check, and landed without its edit.
- **Cause.** The refresh that follows a failed check may drop writes, and the failure still decided the exit code.
- **Fix.** Such a call reports only the conflict, and the failure is not counted. The check fails again once the work is whole.
- **Test.** `TestAFailedCheckIsNotReportedOnceAWriteHasBeenDropped`.
