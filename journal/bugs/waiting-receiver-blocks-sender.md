# A waiting receiver blocked its sender

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A send took 53 s.
- **Cause.** Its next attempt took all its holds, and then waited for the message.
- **Fix.** After an attempt that waited, holds are taken only as they are reached.
- **Test.** [faults/reservations/waiting-receiver-blocks-sender.sh](../../faults/reservations/waiting-receiver-blocks-sender.sh), which fails at 9887434.
