# Bug 79: the documents promise less than the brief, or contradict each other

**Found by** a language model that listed every promise in the brief and the manual.

**Symptom.** Nineteen conditions narrowed the brief, several added after a failing run, and eleven pairs of statements disagreed.

**Cause.** Failures had been answered with caveats.

**Fix.** Each fix removes its caveat. The README lists the open bugs. The manual now agrees on where the deadline ends, who is due, unsigned
rosters, `tip_height`, the Python example and packet loss in a mesh.

**Open.** The conditions have not each been checked for whether a system could do without them. The rates of the budgets add up to 72 KiB/s
without offenses, where the cap is 64 KiB/s; no flood has been shown to use all at once. A document has no expected-failure test.
