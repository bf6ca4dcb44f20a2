# A campaign started out of order

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** A campaign's runs do not start in the order of the file: on a one-slot worker eight lines start as 2 1 8 7 6 5 4 3.

**Cause.** Its runs were sent side by side.

**Fix.** Each is sent after the one before, for which it waits a second at most. The cost to a campaign's rate was not measured.

**Test.** `faults/queue/campaign-starts-out-of-order.sh`.
