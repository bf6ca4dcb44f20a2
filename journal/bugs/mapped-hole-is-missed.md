# A check that was refused room in a mapping passed, if the hole came later

**Who found it.** It was suspected from reading, and then shown by a model that wrote none of the watch.

**How it showed.** A check mapped a file, the kernel found no room for a page, and the room was freed again. The check passed in five ways where the kernel marks refusals, and in the last two where writes are traced too.

| how the mapping came to lack room | now |
| --- | --- |
| it reached past the file's end, and a write then left a hole | such a mapping counts as a hole |
| the file was cut short, the tracer looked, and a write then left a hole | likewise |
| the same, but an open with `O_TRUNC` cut it | the kernel's program alerts the tracer, if the file has a shared mapping |
| `mprotect` made it writable | the program alerts, once a file that is open for writing has been mapped only for reading. Without the program, such a mapping counts from the start |
| `mremap` made it longer | that call stops, and every call is watched if it grows a file's mapping |

**Cause.** A file was judged as it was mapped for writing, and again only at `ftruncate`, `madvise` and `fallocate`.

| option | why not |
| --- | --- |
| stop at each `O_TRUNC` and `mprotect` | On paper. Each `>` of a shell would stop, and each page that a thread's heap grows by in glibc |
| fail a check that empties a mapped file | On paper. It would refuse good changes |
| mark the failed fault itself, at the exit of `handle_mm_fault` | On paper. It would replace all the tracking of holes. But each page fault on the machine would pay, and the kernel attaches only 38 programs to a function, which is fewer than a machine may have workers |

The alert is a `SIGSTOP` with the kernel's code, since no thread can block that. The tracer swallows it.

**What it costs.** Each shared mapping of a file and each `mremap` now stops. In three checks of 5,000 calls each, under a load of over 100, a mapping for reading went from 9 or 10 µs to 129 to 154, and an `mremap` from 2 or 3 to 136 to 167. A program that maps past its file's end for writing has every call watched meanwhile.

**Test.** The cases `hole ...` of `TestACommandHearsOfEachRefusalOfRoomAndNoOther`.
