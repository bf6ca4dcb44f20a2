# The TypeScript client could not upload on a slow link

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** At 4 Mbit/s, every try to import 3 MB was cut by "PING timed out".

**Cause.** Connect's pings count only responses as signs of life, and a ping waited behind the upload.

**Fix.** The client sends its own pings, and counts any byte that it reads, as Go does. Telling Connect of those bytes would not do, since it also ends a connection whose ping was answered late. An idle connection is now pinged too.

**Test.** `faults/lib/typescript.mts`.
