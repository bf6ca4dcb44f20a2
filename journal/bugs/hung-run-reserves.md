# A hung run came to reserve

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It parked another tenant's commit for over 30 s.
- **Cause.** Its fourth attempt was stopped early unless the cluster was busy.
- **Fix.** It never is.
- **Test.** [faults/reservations/hung-run-reserves.sh](../../faults/reservations/hung-run-reserves.sh), which fails at 9887434.

An end-to-end test brought two hung runs to their fifth attempt. Its runs now end their fourth.
