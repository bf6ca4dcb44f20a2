# A fifth attempt's repair held all that it had searched

- **How it showed.** An idle open branch on its fifth attempt parked every commit in the directory that it had searched. No release had this.
- **Cause.** Since 9d344f0 a reserving repair holds the reads that it keeps, and the list that it used also has the scopes of searches. Only the token's holder should take those.
- **Fix.** The two are listed apart.
- **Test.** [faults/search/confined-searcher-stops-others.sh](../../faults/search/confined-searcher-stops-others.sh), whose fifth rival waited.
