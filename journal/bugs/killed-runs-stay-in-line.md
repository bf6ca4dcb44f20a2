# Killed runs stayed in line

**Who found it.** A tester of load, a model that wrote none of the code.

**How it showed.** After 32 waiting runs were killed, their tenant's next was refused for having 32 waiting.

**Cause.** A kill answered the run, and left its offer in admission's lane. So did pausing a campaign.

**Fix.** Both withdraw the offers, in one pass over each lane.

**Test.** `faults/load/killed-runs-stay-in-line.sh` and `TestWithdrawnOffersCountForNothing`.
