# A restart ended a worker's removal

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** `node remove` waited for a worker's runs. The worker restarted and took new ones, and the command went on waiting.
- **Cause.** A restart ends a drain, and the command asked only once.
- **Fix.** It drains the node again whenever it finds it up.
- **Test.** [faults/operator/restart-ends-a-removal.sh](../../faults/operations/restart-ends-a-removal.sh).
