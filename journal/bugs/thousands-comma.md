# A threshold that was typed as `5,000` became the two values 5 and 0

**Found by.** An independent model tester (`thousands_comma`). `flood(198.51.100.0/24, 5,000)` gave a row for 10 packets, as the template had one more parameter.

**Cause.** A comma separates values, and `000` was read as 0.

**The kind** is typed text that has two readings, of which the program took one in silence. Refusing leading zeros alone would have passed the script and left `1,500`. Reading every place where a person types a number or an address found these:

| typed | was read as | now |
|---|---|---|
| `f(net, 1,500)`, `{80, 1,500}` | 1 and 500 | An error that offers `1_500` and `1, 500`. |
| `010` in a query | 10, though C and the shell say 8 | An error. |
| `--windows 010` | 8, by CLI11 | An error, for every option that takes a whole number. |
| `query why q 1,000`, with two number columns | 1 and 0 | An error. `1_000` and `0x12` now work there. |
| `192.0.2.010:7000` or `192.0.2:7000`, for a node or a webhook | 192.0.2.8 and 192.0.0.2, by the resolver | An error. |
| `2001:db8::1`, for a node | the host `2001:db8:`, port 1 | An error that shows the brackets. |

TOML and JSON refuse leading zeros themselves.

**What stays.** `{80,443}` is how people write ports, and cannot be told from `{1,500}`. So a set with no space after any comma is a list, and the manual says so. A warning would fire on most sets of ports.

**Stored queries** are compiled again after an upgrade, and whenever members change. One with `080` would have stopped as `failed`. So the check is a pass of its own, which `CompileStored` leaves out.

**A wrong first version** looked at the text of every token, and so refused IPv6 addresses such as `0064:ff9b::/96`, which have one reading. A review found it. The check now looks only at numbers.

**Set aside.** Taking `1,500` as one number in `query why`: `80,443`, typed for a query with one key column, would then get "absent" in place of an error.

**Tests.** `TypedNumbersTest`, `RebuilderTest.KeepsAQueryWhoseNumbersMayNoLongerBeTypedSo`, `WhyTest.ReadsNumbersAsAQueryDoes`, `AddressTest.RefusesWhatCouldBeReadAsAnother`, and `test_a_number_is_not_read_as_octal` in `cli_test.py`.
