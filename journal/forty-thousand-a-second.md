# Forty thousand runs a second

**The first question.** Do the sequencers, stores and gateways carry `tidewater` at scale 10 from 1,000 workers? One machine holds neither that many workers nor that rate,
and several costs grow with their product: the changes that workers' caches follow, the edits of one hot file, and connections. Inline agents ask the same of those roles
as sandboxed ones, on a third of the cores. So the first trial uses them.
