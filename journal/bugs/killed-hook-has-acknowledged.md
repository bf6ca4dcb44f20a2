# A killed hook had already acknowledged

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** A harness killed `refresh --hook` just after it printed, and discarded its output. The run committed on a change that it never saw.

**Cause.** The hook acknowledged before it exited. Whatever a process does last, a kill can follow it.

**Fix.** The hook calls `acknowledge_on_exit`. The worker takes a pidfd of the caller, and acknowledges once that has been reaped with status 0.

**Test.** `faults/libraries/killed-hook-has-acknowledged.sh`.

Linux tells a third process that status only from 6.15. Older kernels keep the window of some microseconds, and were not tried.
