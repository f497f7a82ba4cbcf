# Networks with their length in another column were read as hosts

**Found by** the independent model tester `reports`.

**How it showed.** With `Subnet,Mask` columns, no customer ever matched, and results were `exact` and empty.

**Cause.** A key of bare addresses is valid, and nothing asked whether they could be meant as hosts.

**Fix.** Such a key is refused if every address begins a /24 or /64, or begins the network that another column gives it by a length, a mask, a wildcard or a last address. `/32` says that a host is meant.

**Test.** `TableForms.NetworksAreNotTakenForHosts`. It failed before the fix. The tester's script now passes, with and without its trigger.

**Wrong at first.** A range was measured by the ones at the end of its last address alone, which missed `.16` to `.31`. A table with no rows crashed the check, which an older test caught.

**Not taken.** Joining the two columns would be a guess: a VLAN of 24 looks like a length.
