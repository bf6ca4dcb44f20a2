# Gradle's aliases broke each other

**Who found it.** A tester of importing and merging, a model that wrote none of the code.

**How it showed.** One run added and used `kotlin`, another added `kotlin-coroutines`. Both landed, and Gradle could not configure the build.

**Cause.** Any two additions merged unless the aliases were equal, but an alias that begins another becomes a group.

**Fix.** An alias now weakly needs each alias that it begins with, so adding one conflicts with adding the other. The first alias under an existing one conflicts with every other change of the catalog, since that change may have begun to use the shorter one.

**Test.** `faults/bridge/gradle-aliases-break-each-other.sh`.
