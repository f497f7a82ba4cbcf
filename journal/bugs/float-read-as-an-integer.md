# A huge float was cast to an integer

Fixed. `toml_files_fuzz` found it in CI, which refused the submission for it.

A setting that takes a whole number was given `6.55e+65`. toml++ casts a float to an integer first, and then looks whether the value survived. That cast is undefined if the value does not fit.
On x86 the setting was still refused with the right message, so only clang's sanitizer showed it.

`ReadValue` now looks at the size first, and the cluster file's reader takes only integers for integers. `budget = 3e6` is still accepted.

Reading for the same mistake found more:

| Input | What happened | Now |
|---|---|---|
| `speed = 1e65` or `inf` in a cluster file | It was accepted, and times multiplied by it overflowed. An integer above 2^53 was read as 0. | The file has the limit of `--speed`, 1,000,000. |
| `"seconds": 1e65` in a saved result | The window's length overflowed. | The line is not a result. |
| A float in the catalog, or as a record's `format` | The JSON library cast it to an integer. | The record is damaged. |
| A float in a planner's answer to a change | The same, in the client. | The client cannot read the answer. |

So a later release must not add a float to the catalog or to that answer while this one may read them.
The store's other records, and stored results and events, are still read without this check. Only nodes write them.

These tests failed before the fix: `Config.RefusesAHugeFloatWithoutCastingIt`, the test of that name and `RefusesASpeedAtWhichTimesWouldOverflow` in `ClusterFileTest`, `Result.RefusesDoctoredLines`, `CatalogTest.AFloatIsDamage` and `ParseAnswer.RefusesAWindowThatIsNotAWholeNumber`.
GCC's `-fsanitize=undefined` leaves out such casts, so the first two look at the processor's flag for an invalid operation.
