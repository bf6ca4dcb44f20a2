# An idle sandbox's failed volume failed the next run

**How it showed.** With an error injected into the volume of an idle sandbox, the next command found `/tmp` read-only, and was told that the disk had no room.

**Cause.** The kernel may write a command's changes long after it ends. Only spare volumes were checked again before use.

**Fix.** A sandbox's volume is checked as a command takes it.

**Test.** `TestAVolumeThatFailsBetweenCommandsIsNotUsedAgain`.
