# A lower `-Xmx` conflicted with the initial heap of `up`

**Found by.** A reading of the options of `up` (a model), before any release had the bug.

**Symptom.** With `RIVANNE_NODE_JAVA_OPTIONS=-Xmx8g` on a large machine, a matching node got `-Xms12288m -Xmx8g`. The JVM refuses that: "Initial heap size set to a larger value than the maximum heap size".

**Cause.** [A full-size cluster starts with its maximum heap](heap-growth-in-a-pause.md), and the user's options replace only the size that they name.

**Fix.** `HeapOptions` lowers the computed initial heap to the user's `-Xmx` or `-XX:MaxHeapSize`. A user's own `-Xms` still wins.
Leaving `-Xms` out instead would let the heap grow inside a pause.

**Test.** `HeapOptionsTest`. **Cost.** None.
