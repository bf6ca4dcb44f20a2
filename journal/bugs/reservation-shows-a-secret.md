# `reservations` showed a secret

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A run opened a file that was named after a secret. Its receipt masked the name, and the list of reservations did not.
- **Cause.** The names went to the leader as they were.
- **Fix.** The worker masks them first.
- **Test.** [faults/tenants/reservation-shows-a-secret.sh](../../faults/security/reservation-shows-a-secret.sh).
