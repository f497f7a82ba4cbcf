# The time of a build and of CI

## The problem

At 0.6.0, CI took 45 to 55 minutes on 32 cores, and a first `make` took 52 core-minutes, which is 26 minutes on two cores.
The aims were 25 minutes from cold with every check kept, and 15 core-minutes. No fault test's limits, timing, workload or seed could change.

A review of the build log and the scripts found where the time went:

| | minutes |
|---|---|
| Compiling four times and linting once, about 530 core-minutes, one after another | about 17 |
| The three fault tests, one after another, with nothing beside them | 10 to 12 |
| 18 Python files, four at a time; three runs of the unit tests, 177 of them one at a time; fuzzing | about 20 |

All figures below are CPU seconds from single runs of GCC 12 on a 32-core virtual machine that other work kept full. Two runs of one
command differed by a few percent.

## Compiling

| trial | before → after | kept |
|---|---|---|
| Batches: all 24 `stream` sources; 14 `cli` sources; 3 test sources | 264 → 65 s; 296 → 48 s; 83 → 31 s | yes |
| Batches of 12, the whole first `make` | 52 → 21.4 core-minutes | yes |
| fmt's formatter compiled once, one `stream` batch | 33.9 → 29.6 s | yes |
| No garbage collection below 1 GB, the same batch | 33.9 → 31.2 s, and 0.9 → 1.1 GB | yes, at 0.9 GB |
| Those two, and batches of 16, the whole first `make` | 21.4 → 19.0 core-minutes, and at most 1.3 → 1.8 GB | yes |
| ccache, 3 sources from a second checkout | 50 → 1.1 s | yes |
| lld | 4.7 → 1.0 s for a link | yes |
| A precompiled header of the standard library, Abseil, spdlog and JSON, two batches | 33.1 → 33.2 s, and 27.0 → 25.9 s with false warnings | no |
| `-g0`, one batch | 33.9 → 33.1 s | no: stack traces lose their lines |
| `-O1`, 3 sources | 67 → 51 s | no: it changes the product |
| Clang 22, 2 sources | 47 → 34 s | no: every measured speed is GCC's |

**The aim of 15 core-minutes is missed.** In two batches, two thirds of the time went to optimizing, and only 14 to 21% to parsing. I had expected
a precompiled header to save that parsing, and it saved next to nothing.

To find dear templates, I summed the size of each function over all object files. Of 12.7 MB of code, 1.5 MB was fmt's, and only 81 kB of that
was distinct: fmt 9.1 lets each object that logs through spdlog compile the whole formatter. The next repeats are the standard containers (1.0 MB),
our own types' copies and destructors (0.9 MB), JSON (0.8 MB) and CLI11 (0.4 MB). Each is spread over many functions, and none was tried.

### What batches cost

About 80 file-local names had to change. Most clashes are compile errors, but not all. `frame_parser_test.cc` had a local `kSyn`, and a header
had another. In one batch, the later tests would silently have read the local one. Compiling each folder as one batch did not show that, and
nor did it show `using testing::Field`, which broke a header only when no earlier source had included it. Comparing each local name with the
headers' names found both.

Editing one source now rebuilds its batch: 30 to 50 s, against 13 s for `stream/job.cc` alone.

## The schedule

I timed each Python test of 0.6.0 but the fault tests, four at a time on four cores. All passed. Together they took 1,726 s and 1,250 CPU seconds, so a test keeps
less than one core busy. The longest took 124 s. The tests on the wall clock in C++ took 126 s, one at a time.

**No test had ever had cores of its own.** The Python files asked for eight through CTest's `PROCESSOR_AFFINITY`, and I first built on that. A trial that
printed its own affinity showed all 32 cores: Debian's CTest accepts the property and ignores it. `tests/pinned` now claims cores, and has a test.

| choice | why |
|---|---|
| One entry for each Python test, not each file | The longest file took seven minutes, and its longest test 84 s. |
| 4 cores for a test, 8 for those that strike nodes under load, 16 for `crowded` | Two would do for most, but would save about a minute, as `crowded` sets the floor. The fault tests have passed on half of what they get. |
| The widest tests start first | CTest gives each core that comes free to whatever fits, so a wide test that waits would run last and alone. |
| Nothing is compiled beside a test on the wall clock | That would save a few minutes. But pinning does not divide the disk, the memory's bandwidth or a core's second thread. |
| `WALL_CLOCK` still marks whole folders | Only 20 of the store's 74 tests used real time. Side by side, the others cost little, and a mark on each test is one that a new test would lack. |
| The builds and clang-tidy take their jobs from one pipe of tokens | Ninja 1.11 cannot share make's job server. Five commands with 32 jobs each could need 200 GB. With a fixed part each, the slowest would finish on a fifth of the machine. |
| The fuzzers wait for an idle machine | They run for a fixed time, so on a busy one they would try fewer inputs. |
| clang-tidy records a hash of every file that a passing source read | A second run of `stream/job.cc` takes 0.15 s, not 5.9. Unlike `SINCE`, it checks a changed header's users. It gains nothing from cold. |

## The whole

Two runs of `.ci/run` on 32 cores, each in a new clone with an empty compiler cache, and with the packages already installed. The first six rows overlap.

| seconds | db01d49 | 24a83cd |
|---|---|---|
| Compiling: release with its tests; fuzzers | 365; 268 | 292; 206 |
| Compiling: AddressSanitizer; ThreadSanitizer | 689; 388 | 569; 291 |
| Linters | 678 | 560 |
| Tests without deadlines: release | 33 | 40 |
| The same: AddressSanitizer | 156 | 129 |
| The same: ThreadSanitizer | 505 | 439 |
| Tests on the wall clock: release | 555 | 530 |
| The same: AddressSanitizer; ThreadSanitizer | 33; 55 | 31; 46 |
| Fuzzers | 31 | 31 |
| **In all** | **26 min 18 s** | **22 min 57 s** |
| Tests that passed, of 4,402 | 4,401 | 4,402 |

The first run shared the machine with other tests for its first ten minutes. Its one failure was a [race in a test](replaced-tests.md#other-changes).
Installing the packages on a new machine was not timed, and may add two minutes.

The prediction from the parts was 20 to 21 minutes without that. It had the tests without deadlines too cheap: under ThreadSanitizer alone they take 94 core-minutes,
and the longest takes over four minutes. They and `crowded`, at eight minutes, now set the time.

## The second schedule

At 0.7.0 CI took 49 min 40 s with a warm compiler cache, and had refused three of five tries. One refusal was a [full disk](bugs/no-history-on-a-low-disk.md). The aims were 20 minutes warm and 30 cold,
with no assertion, seed, fault or limit changed and nothing retried.

| phase of that run | seconds | CPU seconds |
|---|---|---|
| Without deadlines, side by side: ThreadSanitizer; AddressSanitizer; release; linters | 1,571; 953; 183; 1,314 | 20,600; 8,700; 1,500; 7,000 |
| On the wall clock, one after another: release; ThreadSanitizer; AddressSanitizer; fuzzers | 1,067; 213; 82; 31 | 4,000; 930; 350; 310 |

So the first half was short of CPU, and in the second, seven eighths of the machine lay idle. The figures below are from single runs on a machine with a load of 50 to 120 on its 32 cores.

### ThreadSanitizer

**I expected most from running only the tests that start a thread, and it was worth little.** A `main` for the release build logged, for each test, its CPU time and glibc's `__libc_single_threaded`.
The 1,191 tests without a thread took 78 of 869 CPU seconds. The planner prices queries on threads, so nearly every dear test has some, and three of the simulator's campaigns are half of the total. It was dropped, and every test still runs under ThreadSanitizer.

| `simulate --seeds 4` | CPU seconds | the runs are those of the release build's compiler |
|---|---|---|
| Release | 4.2 | |
| GCC 12's code and runtime | 110 | yes |
| The same on two cores, so that the planner starts fewer threads | 100 | yes |
| Clang 22's code and runtime | 42 | **no** |
| **GCC's code, linked with LLVM 22's runtime** | **52** | yes |

Clang's build is the fastest, but its counters differ for the same seeds, perhaps as it evaluates arguments in another order. CI would then run seeds that no developer has run. Both runtimes have the same interface, so only the link changed.
A planted race is reported with its source lines, and fails the program. The rest of the time is the runtime's checks of reads and writes.
All tests but the three largest campaigns then passed under it, those without deadlines in 5,500 CPU seconds. By the release build's shares, all would take about 11,000, down from 20,600.

### Cores on the wall clock

The plan was one core for each ordinary test, as 40 of them had averaged 0.67 of a core. I ran all 304 but the fault and peak tests once, each on one core with a tmpfs, and with a compiler at the lowest priority on the same core.
One failed for lack of CPU: the rig's run on real processes was 77% exact where it needs 90%. It now has four cores again, as have the live interfaces' tests and the fast replay.

But the 141 tests of 10 s or more kept their core 61% busy, and many over 90%, while `status` gives a local node 600 ms to answer. One clean round cannot show that 300 such tests fail less than once in 10,000 runs each.
**So an ordinary test gets two cores,** and its pass on one is its margin. That costs about 3,500 core-seconds, or two minutes. The C++ tests also have two, down from four. All 412 passed so under ThreadSanitizer.

### The rest

| change | gain |
|---|---|
| All builds' wall-clock tests and the fuzzers in one run of CTest | The short phases, 326 s in all, now fill cores that lay idle. |
| clang-tidy's record beside ccache's, by relative paths | A source that any checkout has passed takes 0.12 s. All 830 took 7,000 CPU seconds in each new clone. |
| The checkout's path in one small object | Test batches no longer miss the cache in a new clone. |
| Compressed line tables, at link time only | The release build with its tests takes 1.9 GB, down from 2.9. |
| A private tmpfs | No time. It takes free space and the disk's queue from the causes that tests share. |
| 102 Python tests moved to the pool without deadlines | Seconds. They are now part of `make test`. |

`make test` took 5 min 58 s after the build, on four busy cores and as a user without privileges. The first tutorial needs a virtual link, which that user gets in a user namespace.

From these parts, a warm run should take about 26 minutes: 11 without deadlines, 1 for the tutorials and 14 on the wall clock. **That misses the aim of 20.** The sanitizers' 20,000 CPU seconds and the fault tests' 12,000 reserved core-seconds stand in the way.
Running the former on the cores that the latter leave idle would save about eight minutes, but pinning divides neither the caches nor the memory's bandwidth.

### Why a short stall of the disk silences all three planners

A local cluster ran on a disk image, which was frozen again and again while clients read from each planner.

| frozen for | `/v1/queries`, at every planner | `/v1/status` |
|---|---|---|
| 0.5 s; 1 s | waits 0.7 s; 1.2 s | 0.01 s |
| 1.5 s; 2 s | 503 after 1.6 s | 0.01 s |
| 4 s | 503 after 2.6 s, or an answer after 4.3 s | 0.01 s, but up to 2.2 s at the leading planner |
| 4 s, with the logs on another disk | the same | 0.05 s at most |

There are two causes. A read of the queries must see every acknowledged change, so it asks a quorum of etcd, and a member that waits for its disk answers nothing. On one host all three members share the disk, so the planners are not independent.
That is right, and a deployment's members have disks of their own. Also, a node writes its log from its event loop. The leading planner logs that alerts are stopped, and then answers nothing until the disk does. That is open: a log thread would mend it, but could lose the last lines before a crash.

The fault tests' clients try each planner once, for 2 s, so it takes a stall of several seconds to fail them. `test_restarts_on_live_interfaces` passed with its disk frozen for 1.2 s in every 5.

## Whole runs of the second schedule

These ran in a fresh clone, on 32 cores. The aims were 20 minutes warm and 30 cold. The tests on the wall clock take 12 minutes by themselves, and the sanitizers' tests without deadlines 14,000 CPU seconds, so the first aim is out of reach without dropping checks.

| commit | caches | minutes | of those, on the wall clock | tests |
|---|---|---|---|---|
| fdfddfb6 | warm for the release build, and mostly cold for the other three and the linter | 28.0 | 12.3 | 8,523 passed, none failed |
| 5949e71f | warm, but for what one commit changed | 24.2 | 12.5 | 8,535 passed, none failed |
| 5949e71f | warm | 23.7 | 12.5 | 8,535 passed, none failed |

These three ran in a row, and there were no others.

## Details as built in 0.8.0

### How the tests share a machine

The tests without deadlines run first, one to a core. Those on the wall clock then run side by side, the widest first, and nothing is compiled beside them.
Each has cores that no other test has and, as root, a network namespace of its own. `.ci/run` puts those of all its builds, and the fuzzers, into that one phase.

| tests | label | cores for each | temporary files |
|---|---|---|---|
| C++, in most folders; Python, marked `@without_deadlines` | `unit` | shared | on the disk |
| C++, in a folder whose `CMakeLists.txt` says `WALL_CLOCK` | `timed_unit` | 2 | on the disk |
| each other Python test, or each class that has a `setUpClass` | `end_to_end`, or `tutorial` | 2, unless it is marked | in a private tmpfs of 3 GB, if one can be mounted |
| the tests of the store's members | `end_to_end` | 2 | on the disk |
| the fault and peak tests | `end_to_end` | 4 or 8, and 16 for `crowded` | on the disk |
| the fuzzers | `fuzz` | 1 | on the disk |

Mark a Python test or class with `@needs(cores=8, seconds=90, disk=True)`, from `tests/schedule.py`, if it needs more cores, takes a minute or more, or is about real disks.
An unmarked test should also pass on one core, which is its margin. Tests on the wall clock can fail if something else keeps their cores busy. Other `make` targets in the same checkout are safe, as those tests wait for them.

### When a test fails

A wait that fails (`eventually`) shows the condition's last value, the variables that it uses, and the answers to the commands and requests of its last try.
A Python test that fails also shows the last warnings in each node's log, the free space and the kernel's pressure figures. A fault test keeps its record and logs, and names their folder.

Each test on the wall clock ends by saying how busy its cores were. `build/runs/*/Testing/Temporary/LastTest.log` has the output of all tests, also of those that passed.
Nothing is retried: a test that fails once is a bug, in the product or in the test.

### Build time

A first `make` takes about 19 core-minutes. Most of a source's time goes to its headers, so the sources of a folder are compiled in
batches of up to 16. Objects are cached by ccache, and all checkouts on a machine share that cache.
So no source may name its checkout, and a test finds the checkout's files through `base/source_path.h`. The sources that have passed clang-tidy are shared likewise, in `~/.cache/needlepoint-tidy`.

Batches put one rule on the code: **a name that is local to a file must be unique in its folder, and must differ from the names in the headers
that the folder uses.** Otherwise the build fails, or worse, the name hides the header's from the next source in the batch.
A folder's tests are batched apart from its other sources. A source with its own compile options, or with Highway's `foreach_target.h`, is compiled alone.

Configure with `-DNEEDLEPOINT_BATCH=1000` to find every such clash, or with `-DCMAKE_UNITY_BUILD=OFF` to compile each source alone. The latter makes a first build three times slower, and a rebuild of one file three times faster.
`make lint` writes a compile database without batches to `build-lint/`, so point clangd at that one.
