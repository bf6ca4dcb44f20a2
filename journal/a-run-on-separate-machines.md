# What a run costs on separate machines

**The question.** On one machine a sandboxed run takes about 15 ms of CPU in all. At scale 5 on 90 machines, the workers' machines were full at about 25 ms.
One machine cannot show where the difference goes, and the size of a trial at scale 10 depends on it. Nor can it show what losing a zone costs,
since there the nodes that remain inherit the lost ones' cores. The smallest cluster that answers both has three zones, each with a sequencer, a store, a gateway and two worker machines.
