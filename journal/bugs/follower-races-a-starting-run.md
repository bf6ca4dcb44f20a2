# A follower of a run's output raced with its start

- **Found by.** The race detector, in one of two whole runs of CI by a model that wrote none of the code.
- **Cause.** `Output.hide` set the secrets with no lock, since nothing is written before it. But a follower may call `Frames` before the run is accepted, and that reads them.
- **Fix.** They are set under the lock.
- **Test.** `TestOutputCanBeFollowedWhileItsRunIsAccepted`, under the race detector.
