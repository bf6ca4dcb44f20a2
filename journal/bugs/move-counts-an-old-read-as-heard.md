# A move counted a read of old bytes as heard

**Who found it.** Its author, a model, by reading what a move does with the fields that old files had just added. No release has it.

**How it showed.** An open branch heard of a conflict. A program then read the old bytes of a file that it still had open, and the branch moved. The next commit landed what the program had written from them, and said nothing.

**Cause.** A move used to lose whether a branch's debts had been told, so the new worker passed on the last conflict as heard once more. That also covered any later debt.

**Fix.** A move carries that, and a conflict is passed on once. Only a branch from release 0.5 has it passed on again.

**Test.** `faults/open-branches/move-counts-an-old-read-as-heard.sh`.
