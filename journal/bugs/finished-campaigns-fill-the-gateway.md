# Finished campaigns filled a gateway

**Who found it.** A tester of the limits, a model that wrote none of the code.

**How it showed.** Tenants took turns to run and remove a campaign with 60 MB of prompts. A gateway of 1 GiB was killed at about the sixteenth.

**Cause.** Each tenant's scheduler had a cache of 64 MiB for specs, and kept it for good.

**Fix.** All share one, of a sixteenth of the memory and at most 512 MiB.

**Test.** `TestMemoryComesBackWithACampaignThatIsDone`.
