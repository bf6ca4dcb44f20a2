# Adding stores freed nothing

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two empty stores joined three that were 92% full, and runs were still refused.
- **Cause.** Segments were emptied only under half live, and placement looked only at counts.
- **Fix.** On a low disk, a sixteenth of garbage is enough. Shards move off low stores until each has a majority with room.
- **Test.** [faults/store/adding-stores-frees-nothing.sh](../../faults/storage/adding-stores-frees-nothing.sh), which fails at 9887434.
