# Runs started during `kill --tenant`

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** With 900 open campaigns, 'kill --tenant' takes many seconds, during which the queue keeps starting the tenant's runs and they land.

**Cause.** Campaigns were cancelled one commit at a time, while the rest went on.

**Fix.** All are halted first, and cancelled in one commit.

**Test.** `faults/queue/runs-start-during-kill-tenant.sh`.
