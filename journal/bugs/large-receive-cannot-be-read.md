# Received messages were too large to be read

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** A run took 70 messages of 1 MiB and committed. `logs` then always failed.

**Cause.** The result was stored as one frame, and the gateway sent all stored frames in one message.

**Fix.** A result is stored in the same frames of 1 MiB in which it is shown live, and a gateway sends about 1 MiB at a time.

**Test.** `faults/libraries/large-receive-cannot-be-read.sh`.

A result of over 64 MiB that 0.4 stored is still one frame, which these clients cannot read.
