# A rebased review replayed old versions

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A review was rebased on a squashed export, or merged with it. Its import landed again a version that later commits had taken back.
- **Cause.** The review's branch had the trunk's versions in commits of its own. Only the newest export was a base, and a copy of an export counted as new work.
- **Fix.** Every export under the revision is a base. What a copy has in common with its version goes into the base, and an amended copy that may land part of it again is refused.
- **On the way.** Refusing every such copy worked, but blocked a mirror over a reworded commit.
- **Test.** "a review on a squashed export" in `TestImportsProveWhatTheyLand`.
