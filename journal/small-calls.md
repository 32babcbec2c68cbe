# Small publishes, small ranges and a large start, against 0.5.0

**Problem.** On a loaded machine, a publish of 1 kB seemed 1 ms slower than in 0.5.0, a range of small witnesses 13 to 44%, and an archive's start 30 to 45%.

**Cause.** A repeat there gave 5.1 against 6.8 ms. But the build of 0.5.0 had LTO and the other did not: its profile was full of iterators that were not inlined.
A publish has ten more system calls, nine for the boot marker and one `ftruncate`, and no further fsync.

**With equal builds** (no LTO, one idle machine with 32 AMD EPYC cores, a tmpfs; three runs, whose calls alternate between the two relays):

| | 0.5.0 | After its bug fixes |
|---|---|---|
| Publish of 1 kB, median of 1,500 (ms) | 2.49, 2.49, 2.39 | 2.59, 2.62, 2.42 |
| Range of those 1,500, two medians for each run (ms) | 82, 76; 70, 62; 59, 65 | 88, 85; 71, 71; 70, 70 |
| Start of an archive with 65,000 witnesses, not alternating (CPU ms) | 1,730, 1,900, 2,400 | 2,200, 2,040, 1,950 |
| Its memory: peak, and 5 s later (MiB) | 161, 85 | 161, 99 |

**Decision.** No change. A publish costs 0.1 ms more. A range costs about 10% or 5 µs a witness more, which was not traced. The start's CPU time is within the noise.
