# Where the time goes at full size

**The question.** At the brief's own size, with mounted agents, where does a run's time go, what does the loss of the leader's zone cost, and what do workers do after a power cut?
One machine has neither 252 cores for workers nor a network's round trips, and there the nodes that survive a fault inherit the lost ones' cores.
The smallest cluster that answers is the brief's: 252 workers of one core on 36 machines, 5 sequencers, 9 stores and 3 gateways, in three zones.
