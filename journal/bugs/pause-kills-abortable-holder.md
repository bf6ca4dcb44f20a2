# A pause killed a holder that could be aborted

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It was on its second attempt.
- **Cause.** That case fell through to the kill.
- **Fix.** It is let past.
- **Test.** [faults/reservations/pause-kills-abortable-holder.sh](../../faults/reservations/pause-kills-abortable-holder.sh), which fails at 9887434.
